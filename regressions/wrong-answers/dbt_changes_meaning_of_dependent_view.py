"""dbt creates dependent views again from their raw text, which changes their names, literals and tables.

Promise (docs/dbt.md): when dbt changes the type of a column, it creates the views over that table again.

Trigger: a varchar column of an incremental model widens. `--control` keeps its length.

Expected: each view has the columns and the values for row 1 that it had, whether or not the model fails.
"""
import os
import subprocess
from pathlib import Path

from harness import COHASH, IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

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

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port)})
    model = "{{ config(materialized='incremental') }} select %d as id, 'x'::varchar(%d) as code, 10 as price, 7 as cost"
    write_files(directory, {"models/items.sql": model % (1, 3)})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    connection.execute("CREATE TABLE public.items AS SELECT 1 AS id, 999 AS price; GRANT SELECT ON public.items TO builder")
    with cluster.open_connection(user="builder", password="a long passphrase") as builder:
        builder.execute("SET TimeZone = 'Asia/Tokyo'; SET search_path = pricing")
        builder.execute("CREATE VIEW renamed (id, revenue, expense) AS SELECT id, price, cost FROM pricing.items")
        builder.execute("CREATE VIEW zoned AS SELECT id, timestamptz '2024-01-01 00:00' AS start_time FROM pricing.items")
        builder.execute("CREATE VIEW unqualified AS SELECT id, price FROM items")
    queries = [f"SELECT * FROM pricing.{name} WHERE id = 1" for name in ("renamed", "zoned", "unqualified")]
    expected = [fetch_records(connection, sql) for sql in queries]
    write_files(directory, {"models/items.sql": model % (2, 3 if IS_CONTROL else 5)})
    run_dbt(directory, "run")
    observed = [fetch_records(connection, sql) for sql in queries]
report_result(observed == expected, f"expected {expected}; observed {observed}")
