"""Behind PgBouncer, a role outside `analysts` gets estimates after another client has used psql.

Promise (docs/answers.md, "Who gets estimates"; docs/clients.md): a client other than psql, pgcli, the shell, the console
and the HTTP API, under a role outside `analysts`, "gets an exact answer or an error". PgBouncer 1.18 works in transaction
pooling. A mapper that keeps only its selected columns depends on this, because it drops the label.

Trigger: one client with the application_name psql runs `SELECT 1` through the pool, and disconnects. PgBouncer sets that
name on the server connection, and does not reset it for a client that has no name, which is the default of psycopg.
Three of four nodes are down, so no exact answer is possible.
--control leaves out the psql client.
"""

import contextlib
import getpass
import os
import shutil
import subprocess
import tempfile
import time
import urllib.parse
from pathlib import Path

import psycopg
from harness import IS_CONTROL, copy_rows, fetch_records, report_inconclusive, report_result, start_cluster

PGBOUNCER = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")
ROW_COUNT = 20_000
STARTUP_TIMEOUT_SECONDS = 20


@contextlib.contextmanager
def start_pgbouncer(server_port: int):
    """Yields the connection string of the pool."""
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        user = "nobody" if os.getuid() == 0 else getpass.getuser()  # PgBouncer refuses to run as root.
        shutil.chown(directory, user)
        Path(directory, "users").write_text('"dashboards" "secret"\n')
        Path(directory, "pgbouncer.ini").write_text(
            f"[databases]\ncohash = host=127.0.0.1 port={server_port}\n[pgbouncer]\nuser = {user}\n"
            f"unix_socket_dir = {directory}\nauth_type = scram-sha-256\nauth_file = {directory}/users\n"
            "pool_mode = transaction\n"
        )
        process = subprocess.Popen([PGBOUNCER, f"{directory}/pgbouncer.ini"], stderr=subprocess.DEVNULL)
        try:
            deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
            while not Path(directory, ".s.PGSQL.6432").exists():
                if time.monotonic() > deadline:
                    report_inconclusive(f"PgBouncer did not listen within {STARTUP_TIMEOUT_SECONDS} s")
                time.sleep(0.1)
            yield f"host={directory} port=6432 dbname=cohash user=dashboards password=secret"
        finally:
            process.kill()
            process.wait()


def query_total(pool_address: str) -> dict | str:
    """Returns the row of a new client without an application_name, or its SQLSTATE."""
    with psycopg.connect(pool_address, autocommit=True) as connection:
        try:
            return fetch_records(connection, "SELECT sum(amount) AS total FROM sales WHERE id % 7 = 0")[0]
        except psycopg.Error as error:
            return error.sqlstate


if PGBOUNCER is None:
    report_inconclusive("pgbouncer is not installed")
try:
    with start_cluster(4, 48, 1, "--max-heap", 512) as cluster:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer NOT NULL)")
            copy_rows(connection, "sales", ((index, index % 500) for index in range(ROW_COUNT)))
            connection.execute("CREATE ROLE dashboards PASSWORD 'secret'")
            connection.execute("ALTER ROLE dashboards SET cohash.deadline = '10s'")
        for node in cluster.list_processes("node")[:3]:
            cluster.kill_process(node)
        with start_pgbouncer(urllib.parse.urlsplit(cluster.get_url()).port) as pool_address:
            first_outcome = query_total(pool_address)
            if not IS_CONTROL:
                with psycopg.connect(pool_address, autocommit=True, application_name="psql") as connection:
                    connection.execute("SELECT 1")
            second_outcome = query_total(pool_address)
except (psycopg.Error, OSError, subprocess.SubprocessError) as error:
    report_inconclusive(f"the set-up failed: {error}")

if first_outcome != "53000":
    report_inconclusive(f"the first query gave {first_outcome} instead of 53000")
true_total = sum(index % 500 for index in range(0, ROW_COUNT, 7))
report_result(
    isinstance(second_outcome, str) or second_outcome.get("_answer", "exact") == "exact",
    f"expected: an error, as at first, or the exact total {true_total}; observed: {second_outcome}",
)
