"""Clients of PgBouncer share one server connection, and see none of each other's session state."""

import getpass
import os
import pathlib
import shutil
import subprocess
import tempfile
import time
import unittest
import urllib.parse

import psycopg

from support import URL_PARTS

PGBOUNCER = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")


@unittest.skipIf(PGBOUNCER is None, "pgbouncer is not installed")
class PgBouncerTest(unittest.TestCase):
    def start_pooler(self, pool_mode: str) -> None:
        self.directory = pathlib.Path(tempfile.mkdtemp(dir="/tmp"))
        self.addCleanup(shutil.rmtree, self.directory)
        user = "nobody" if os.getuid() == 0 else getpass.getuser()  # It refuses to run as root.
        shutil.chown(self.directory, user)
        password = urllib.parse.unquote(URL_PARTS.password or "unused")
        server = f"host={URL_PARTS.hostname} port={URL_PARTS.port} user={URL_PARTS.username}"
        config_path = self.directory / "pgbouncer.ini"
        config_path.write_text(
            f"[databases]\ncohash = {server} password='{password}'\n"
            f"[pgbouncer]\nuser = {user}\nunix_socket_dir = {self.directory}\nauth_type = any\n"
            f"pool_mode = {pool_mode}\ndefault_pool_size = 1\nserver_tls_sslmode = prefer\n"
            "server_connect_timeout = 300\nclient_login_timeout = 300\n"
        )
        process = subprocess.Popen([str(PGBOUNCER), str(config_path)])
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        while process.poll() is None and not self.is_pooler_ready():
            time.sleep(0.05)

    def is_pooler_ready(self) -> bool:
        address = f"host={self.directory} port=6432 dbname=cohash".encode()
        return psycopg.pq.PGconn.ping(address) != psycopg.pq.Ping.NO_RESPONSE

    def open_connection(self) -> psycopg.Connection:
        address = f"host={self.directory} port=6432 dbname=cohash"
        return psycopg.connect(address, options="", autocommit=True)  # It rejects PGOPTIONS.

    def test_session_pool_resets_state(self) -> None:
        self.start_pooler("session")
        process_ids = set()
        for _ in range(2):
            with self.open_connection() as connection:
                search_path = connection.execute("SHOW search_path").fetchall()
                self.assertNotEqual(search_path, [("pg_catalog",)])
                connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '5min'")
                connection.execute("SET search_path = pg_catalog")
                connection.execute("SELECT 7 AS id INTO TEMP selection")
                connection.execute("PREPARE shifted AS SELECT id + $1 FROM selection")
                connection.execute("DECLARE held CURSOR WITH HOLD FOR SELECT 1")
                rows = connection.execute("EXECUTE shifted(1)", binary=True).fetchall()
                self.assertEqual(rows, [(8,)])
                process_ids.add(connection.execute("SELECT pg_backend_pid()").fetchone())
        self.assertEqual(len(process_ids), 1)

    def test_transaction_pool_restores_time_zone(self) -> None:
        self.start_pooler("transaction")
        with self.open_connection() as first, self.open_connection() as second:
            first.execute("SET TIME ZONE 'Asia/Tokyo'")
            second.execute("SET TIME ZONE 'Europe/Paris'")
            self.assertEqual(first.execute("SHOW TimeZone").fetchall(), [("Asia/Tokyo",)])
            self.assertEqual(second.execute("SHOW TimeZone").fetchall(), [("Europe/Paris",)])
