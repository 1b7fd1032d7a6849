"""Through PgBouncer in transaction pooling, the shell reads dates in the field order that another client has set.

Promise (docs/clients.md, docs/answers.md): PgBouncer works in transaction pooling, where it tracks DateStyle for each
client, and a session that sets none has that of its role.

Trigger: the role's DateStyle is MDY. While `cohash sql` is open through the pool, another client of the pool sets DMY.
The shell then inserts '01/02/2027', which must be January 2.
--control leaves out the SET of the other client.
"""

import contextlib
import getpass
import os
import shutil
import socket
import subprocess
import tempfile
import time
import types
import urllib.parse
from pathlib import Path

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from interactive_clients import run_shell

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


def generate_shell_lines(pool_url: str):
    yield "INSERT INTO sales VALUES (1, '01/02/2027');"
    with psycopg.connect(pool_url, autocommit=True) as other:
        other.execute("SELECT 1" if IS_CONTROL else "SET DateStyle = 'ISO, DMY'")
    yield "INSERT INTO sales VALUES (2, '01/02/2027');"


if PGBOUNCER is None:
    report_inconclusive("pgbouncer is not installed")
with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales (id integer, day date); CREATE ROLE maria PASSWORD 'secret' ACCESS loader")
    connection.execute("ALTER ROLE maria SET DateStyle = 'ISO, MDY'")
    with start_pgbouncer(urllib.parse.urlsplit(cluster.get_url()).port) as pool_url:
        pool = types.SimpleNamespace(get_url=lambda: pool_url, directory=cluster.directory)
        run_shell(pool, generate_shell_lines(pool_url))
    observed = [day for (day,) in connection.execute("SELECT day::text FROM sales ORDER BY id")]
if len(observed) != 2:
    report_inconclusive(f"the shell stored {observed} instead of two rows")
report_result(observed == ["2027-01-02"] * 2, f"expected 2027-01-02 twice; observed {observed}")
