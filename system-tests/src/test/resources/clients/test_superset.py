"""Starts a Superset server, and sends it the requests of SQL Lab and of a chart."""

import os
import pathlib
import secrets
import socket
import subprocess
import sys
import tempfile
import unittest

import psycopg2
import requests

from support import REVENUE_QUERY, URL, URL_PARTS

PROGRAM_DIRECTORY = pathlib.Path(sys.executable).parent
PASSWORD = secrets.token_hex()


def execute_sql(sql):
    with psycopg2.connect(URL) as connection:
        connection.cursor().execute(sql)
    connection.close()


class SupersetTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        execute_sql(
            f"""DROP ROLE IF EXISTS dashboards; CREATE ROLE dashboards PASSWORD '{PASSWORD}' ACCESS read_only;
            ALTER ROLE dashboards SET cohash.answer_mode = explicit"""
        )
        cls.api_url = cls.start_server()
        cls.session = cls.enterClassContext(requests.Session())
        login = cls.send_request("security/login", username="admin", password=PASSWORD, provider="db")
        cls.session.headers["Authorization"] = "Bearer " + login.json()["access_token"]
        cls.session.headers["X-CSRFToken"] = cls.send_request("security/csrf_token/").json()["result"]
        cls.database_id = cls.send_request(
            "database/",
            database_name="Cohash",
            sqlalchemy_uri=f"postgresql://dashboards:{PASSWORD}@{URL_PARTS.hostname}:{URL_PARTS.port}/cohash",
        ).json()["id"]

    @classmethod
    def start_server(cls):
        environment = {
            **os.environ,
            "SUPERSET_HOME": cls.enterClassContext(tempfile.TemporaryDirectory()),
            "SUPERSET_SECRET_KEY": secrets.token_hex(),
            "FLASK_APP": "superset.app:create_app()",
        }
        create_admin = (
            "fab create-admin --username admin --firstname a --lastname b"
            f" --email admin@localhost --password {PASSWORD}"
        )
        for arguments in ("db upgrade", create_admin, "init"):
            subprocess.run([PROGRAM_DIRECTORY / "superset", *arguments.split()], env=environment, check=True)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            server = subprocess.Popen(
                [
                    PROGRAM_DIRECTORY / "gunicorn",
                    f"--bind=fd://{listener.fileno()}",
                    "--timeout=0",
                    environment["FLASK_APP"],
                ],
                env=environment,
                pass_fds=[listener.fileno()],
            )
            cls.addClassCleanup(server.wait)
            cls.addClassCleanup(server.terminate)
            return f"http://127.0.0.1:{listener.getsockname()[1]}/api/v1/"

    @classmethod
    def send_request(cls, path, **body):
        return cls.session.request("POST" if body else "GET", cls.api_url + path, json=body or None, timeout=300)

    def setUp(self):
        execute_sql("ALTER ROLE dashboards RESET cohash.sample_percent")

    def run_in_sql_lab(self, sql):
        return self.send_request(
            "sqllab/execute/",
            database_id=self.database_id,
            schema="public",
            sql=sql,
            client_id=secrets.token_hex(5),
        )

    def test_browses_the_schema(self):
        path = f"database/{self.database_id}/"
        self.assertIn("public", self.send_request(path + "schemas/").json()["result"])
        self.assertIn('"sales"', self.send_request(path + "tables/?q=(schema_name:public)").text)
        table = self.send_request(path + "table_metadata/?name=sales&schema=public").json()
        self.assertEqual([column["name"] for column in table["columns"]], ["id", "region", "amount"])
        self.assertEqual(len(self.run_in_sql_lab(table["selectStar"]).json()["data"]), 100)

    def test_exports_an_estimate_only_with_its_label(self):
        rows = self.run_in_sql_lab(REVENUE_QUERY).json()["data"]
        self.assertEqual([float(row["revenue"]) for row in rows], [2001000, 2000000])

        execute_sql("ALTER ROLE dashboards SET cohash.sample_percent = 50")
        self.assertIn("exact answer", self.run_in_sql_lab(REVENUE_QUERY).json()["errors"][0]["message"])
        result = self.run_in_sql_lab(REVENUE_QUERY.replace(" FROM", ", cohash_answer() FROM")).json()
        self.assertEqual([row["cohash_answer"] for row in result["data"]], ["approximate"] * 2)
        exported = self.send_request(f"sqllab/export/{result['query']['id']}/").text
        self.assertEqual(exported.count(",approximate"), 2)

    def test_charts_no_estimate(self):
        dataset = self.send_request("dataset/", database=self.database_id, schema="public", table_name="sales")
        chart = {
            "datasource": {"id": dataset.json()["id"], "type": "table"},
            "queries": [{"columns": ["region"], "metrics": ["count"]}],
            "force": True,
        }
        rows = self.send_request("chart/data", **chart).json()["result"][0]["data"]
        self.assertEqual([row["count"] for row in rows], [2000, 2000])

        execute_sql("ALTER ROLE dashboards SET cohash.sample_percent = 50")
        self.assertIn("exact answer", self.send_request("chart/data", **chart).json()["message"])
