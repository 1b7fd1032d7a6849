"""Through PgBouncer in transaction pooling, `cohash load` leaves a deadline of one minute for the role's other clients.

Promise (docs/clients.md, docs/answers.md): PgBouncer works in transaction pooling if `cohash.*` settings are set with
SET LOCAL or ALTER ROLE, and a session that sets no deadline has that of its role.

Trigger: `cohash load` loads one row through the pool. A later client of the same role then shows its deadline.
--control connects the loader to the coordinator directly.
"""

import contextlib
import getpass
import os
import shutil
import socket
import subprocess
import tempfile
import time
import urllib.parse
from pathlib import Path

import psycopg
from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster

PGBOUNCER = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")
STARTUP_TIMEOUT_SECONDS = 20


@contextlib.contextmanager
def start_pgbouncer(server_port: int):
    """Yields the URL of the pool."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pool_port = listener.getsockname()[1]
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        user = "nobody" if os.getuid() == 0 else getpass.getuser()  # PgBouncer refuses to run as root.
        shutil.chown(directory, user)
        Path(directory, "users").write_text('"maria" "secret"\n')
        Path(directory, "pgbouncer.ini").write_text(
            f"[databases]\ncohash = host=127.0.0.1 port={server_port}\n[pgbouncer]\nuser = {user}\n"
            f"unix_socket_dir = {directory}\nauth_type = scram-sha-256\nauth_file = {directory}/users\n"
            f"pool_mode = transaction\nlisten_addr = 127.0.0.1\nlisten_port = {pool_port}\n"
        )
        process = subprocess.Popen([PGBOUNCER, f"{directory}/pgbouncer.ini"], stderr=subprocess.DEVNULL)
        try:
            deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
            while not Path(directory, f".s.PGSQL.{pool_port}").exists():
                if time.monotonic() > deadline:
                    report_inconclusive(f"PgBouncer did not listen within {STARTUP_TIMEOUT_SECONDS} s")
                time.sleep(0.1)
            yield f"postgresql://maria:secret@127.0.0.1:{pool_port}/cohash"
        finally:
            process.kill()
            process.wait()


if PGBOUNCER is None:
    report_inconclusive("pgbouncer is not installed")
try:
    with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE sales (id integer); CREATE ROLE maria PASSWORD 'secret' ACCESS loader")
            connection.execute("ALTER ROLE maria SET cohash.deadline = '5s'")
        sales_file = cluster.directory.parent / "sales.csv"
        sales_file.write_text("id\n1\n")
        server_port = urllib.parse.urlsplit(cluster.get_url()).port
        with start_pgbouncer(server_port) as pool_url:
            url = f"postgresql://maria:secret@127.0.0.1:{server_port}/cohash" if IS_CONTROL else pool_url
            subprocess.run([COHASH, "load", "--url", url, "--batch-id", "first", sales_file], check=True, timeout=90)
            with psycopg.connect(pool_url, autocommit=True) as connection:
                observed_deadline = connection.execute("SHOW cohash.deadline").fetchone()[0]
except (psycopg.Error, OSError, subprocess.SubprocessError) as error:
    report_inconclusive(f"the set-up failed: {error}")

report_result(observed_deadline == "5s", f"expected: the role's deadline of 5s; observed: {observed_deadline}")
