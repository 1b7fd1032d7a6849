"""An unchanged incremental model with a computed numeric and `on_schema_change='fail'` fails at every later run.

Promise (docs/dbt.md, "What works"): incremental models work with `on_schema_change`.

Trigger: the model selects price * quantity. information_schema reports that column of the staging view as
numeric(1000,2), and that of the table as plain numeric. `--control` selects the stored column price.

Expected: the second run exits with 0.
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
    connection.execute("CREATE TABLE sales (price numeric(10,2), quantity integer); INSERT INTO sales VALUES (1.25, 2)")
    expression = "price" if IS_CONTROL else "price * quantity"
    write_files(directory, {"models/revenue.sql": "{{ config(materialized='incremental', on_schema_change='fail') }}"
                                                  f" select quantity, {expression} as amount from public.sales"})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    exit_code = run_dbt(directory, "run")
report_result(exit_code == 0, f"the second run exited with {exit_code}")
