"""Through PgBouncer in transaction pooling, dbt runs under its own settings, and leaves none for other clients.

Promise (docs/clients.md, docs/dbt.md): PgBouncer works in transaction pooling, and a session that sets no deadline has that
of its role. Every query of dbt is exact, under the role's cohash.max_deadline.

Trigger: dbt builds a seed and a model through the pool. A later client of the same role then shows its settings.
--control connects dbt to the coordinator directly.
"""

import contextlib
import getpass
import os
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster

PGBOUNCER = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")
STARTUP_TIMEOUT_SECONDS = 20
ADAPTER_DIRECTORY = Path(COHASH).resolve().parents[1] / "dbt-cohash" / "src"
SETTINGS_QUERY = (
    "SELECT current_setting('cohash.deadline') AS deadline, current_setting('cohash.answer_mode') AS mode, "
    "current_user::text AS role_name"
)
PROJECT_FILES = {
    "dbt_project.yml": "name: pricing\nprofile: pricing\nflags: {send_anonymous_usage_stats: false}\n",
    "seeds/rates.csv": "rate,note\n1,sale%\n",
    "models/settings.sql": "{{ config(materialized='table') }} " + SETTINGS_QUERY + " FROM {{ ref('rates') }} WHERE note LIKE 'sale%'",
}
PROFILE = """
pricing:
  target: test
  outputs:
    test: {type: cohash, host: 127.0.0.1, port: %d, user: maria, password: secret, role: builder, schema: pricing}
"""


@contextlib.contextmanager
def start_pgbouncer(server_port: int) -> Iterator[int]:
    """Yields the port of the pool."""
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
            yield pool_port
        finally:
            process.kill()
            process.wait()


if PGBOUNCER is None or "COHASH_DBT" not in os.environ:
    report_inconclusive("pgbouncer is not installed, or COHASH_DBT is not set")
with start_cluster(2, 4, 1, "--max-heap", 512) as cluster, cluster.open_connection() as admin:
    admin.execute("""
        SET cohash.answer_mode = exact; SET cohash.deadline = '30s';
        CREATE ROLE builder; CREATE SCHEMA pricing AUTHORIZATION builder; CREATE ROLE maria PASSWORD 'secret' IN ROLE builder;
        ALTER ROLE maria SET cohash.deadline = '20s'; ALTER ROLE maria SET cohash.max_deadline = '2min'""")
    directory = cluster.directory.parent / "project"
    with start_pgbouncer(admin.info.port) as pool_port:
        for name, text in (PROJECT_FILES | {"profiles.yml": PROFILE % (admin.info.port if IS_CONTROL else pool_port)}).items():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_text(text)
        environment = os.environ | {"PYTHONPATH": str(ADAPTER_DIRECTORY), "DO_NOT_TRACK": "1"}
        subprocess.run([os.environ["COHASH_DBT"], "--quiet", "build"], cwd=directory, env=environment, check=True, timeout=180)
        with psycopg.connect(f"postgresql://maria:secret@127.0.0.1:{pool_port}/cohash", autocommit=True) as connection:
            observed = [admin.execute("TABLE pricing.settings").fetchone(), connection.execute(SETTINGS_QUERY).fetchone()]

expected = [("2min", "exact", "builder"), ("20s", "explicit", "maria")]
report_result(observed == expected, f"the settings of dbt and of a later client: expected {expected}, observed {observed}")
