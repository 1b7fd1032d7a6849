"""dbt rounds the stored rows of an incremental model, because a view reports a computed numeric as numeric(1000, s).

Promise (docs/dbt.md, "What works"): incremental models work with `on_schema_change`. docs/sql.md: a computed
number makes a `numeric` column that keeps any scale. In PostgreSQL both sides are plain `numeric`, so dbt alters nothing.

Trigger: a `sync_all_columns` model selects round(rate, 4). It is edited to round(rate, 2) for new rows,
and runs again. `--control` has `on_schema_change='ignore'`.

Expected: the row of the first run keeps 1.2345.
"""
import os
import subprocess
from pathlib import Path

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster

ADAPTER_DIRECTORY = Path(COHASH).resolve().parents[1] / "dbt-cohash" / "src"
PROJECT = "name: pricing\nprofile: pricing\nflags: {send_anonymous_usage_stats: false, use_colors: false}\n"
PROFILE = """
pricing:
  target: test
  outputs:
    test: {type: cohash, host: "%s", port: %d, user: builder, password: a long passphrase, schema: pricing}
"""


def write_files(directory, texts_by_name):
    for name, text in texts_by_name.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def run_dbt(directory, *arguments):
    """Returns the exit code."""
    environment = os.environ | {"PYTHONPATH": str(ADAPTER_DIRECTORY), "DO_NOT_TRACK": "1"}
    process = subprocess.run([os.environ["COHASH_DBT"], "--quiet", *arguments], cwd=directory, env=environment,
                             capture_output=True, text=True, timeout=120)
    print(f"dbt {' '.join(arguments)}: exit code {process.returncode}\n{process.stdout}{process.stderr}", end="")
    return process.returncode


if "COHASH_DBT" not in os.environ:
    report_inconclusive("COHASH_DBT is not set")

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port)})
    connection.execute("CREATE TABLE rates (rate_id bigint PRIMARY KEY, rate numeric(10,6))")
    on_schema_change = "ignore" if IS_CONTROL else "sync_all_columns"
    for rate_id, scale in (1, 4), (2, 2):
        connection.execute(f"TRUNCATE rates; INSERT INTO rates VALUES ({rate_id}, 1.234500)")
        write_files(directory, {"models/history.sql":
                                f"{{{{ config(materialized='incremental', on_schema_change='{on_schema_change}') }}}}"
                                f" select rate_id, round(rate, {scale}) as rate from public.rates"})
        if run_dbt(directory, "run") != 0:
            report_inconclusive(f"run {rate_id} failed")
    rows = connection.execute("SELECT rate_id, rate::text FROM pricing.history ORDER BY 1").fetchall()
report_result(rows == [(1, "1.2345"), (2, "1.23")], f"expected [(1, '1.2345'), (2, '1.23')]; observed {rows}")
