"""Through PgBouncer, `cohash sql` runs in the time zone of its machine, and so assigns rows to another day.

Promise (docs/cli.md): "The session's TimeZone is the role's default, or UTC. It is not that of your machine."
docs/clients.md lists PgBouncer as supported.

Trigger: the shell runs with TZ=Asia/Tokyo, and connects through PgBouncer. Its role's default is America/New_York.
--control connects to the coordinator directly.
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
            connection.execute(
                "CREATE TABLE sales (sold_at timestamptz); INSERT INTO sales VALUES ('2024-01-01 20:00+00')"
            )
            connection.execute(
                "CREATE ROLE maria PASSWORD 'secret'; ALTER ROLE maria SET TimeZone = 'America/New_York'"
            )
            connection.execute(
                "ALTER ROLE maria SET cohash.answer_mode = exact; ALTER ROLE maria SET cohash.deadline = '30s'"
            )
        server_port = urllib.parse.urlsplit(cluster.get_url()).port
        with start_pgbouncer(server_port) as pool_url:
            url = f"postgresql://maria:secret@127.0.0.1:{server_port}/cohash" if IS_CONTROL else pool_url
            shell = subprocess.run(
                [
                    COHASH,
                    "sql",
                    "--url",
                    url,
                    "--format",
                    "csv",
                    "-c",
                    "SELECT current_setting('TimeZone'), sold_at::date FROM sales",
                ],
                env={**os.environ, "TZ": "Asia/Tokyo"},
                capture_output=True,
                text=True,
                timeout=90,
            )
except (psycopg.Error, OSError, subprocess.SubprocessError) as error:
    report_inconclusive(f"the set-up failed: {error}")

if shell.returncode != 0:
    report_inconclusive(f"the shell failed: {shell.stderr}")
expected_row, observed_row = "America/New_York,2024-01-01", shell.stdout.splitlines()[-1]
report_result(observed_row == expected_row, f"expected: {expected_row}; observed: {observed_row}")
