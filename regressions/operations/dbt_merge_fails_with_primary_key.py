"""An incremental dbt model whose contract has a primary key fails at every run after the first.

Promise (docs/dbt.md, "What works"): incremental models work with `merge`, which is the default with
a `unique_key`, and a contract's `primary_key` is enforced.

Trigger: the model's `unique_key` is the primary key of its contract. `--control` leaves the
constraint out of the contract.

Expected: the second run exits with 0, and the model has the changed and the new row.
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
    process = subprocess.run(
        [os.environ["COHASH_DBT"], "--quiet", *arguments],
        cwd=directory,
        env=environment,
        capture_output=True,
        text=True,
        timeout=120,
    )
    print(f"dbt {' '.join(arguments)}: exit code {process.returncode}\n{process.stdout}{process.stderr}", end="")
    return process.returncode


if "COHASH_DBT" not in os.environ:
    report_inconclusive("COHASH_DBT is not set")

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    directory = cluster.directory.parent / "project"
    write_files(
        directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port)}
    )
    connection.execute(
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, amount integer); INSERT INTO sales VALUES (1, 10)"
    )
    write_files(
        directory,
        {
            "models/facts.sql": "{{ config(materialized='incremental', unique_key='sale_id', on_schema_change='fail') }}"
            " select sale_id, amount from public.sales",
            "models/schema.yml": """
version: 2
models:
  - name: facts
    config: {contract: {enforced: true}}
    columns:
      - {name: sale_id, data_type: bigint, constraints: [{type: %s}]}
      - {name: amount, data_type: integer}
"""
            % ("not_null" if IS_CONTROL else "primary_key"),
        },
    )
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    connection.execute("UPDATE sales SET amount = 11; INSERT INTO sales VALUES (2, 20)")
    exit_code = run_dbt(directory, "run")
    rows = connection.execute("SELECT * FROM pricing.facts ORDER BY 1").fetchall()
report_result(
    (exit_code, rows) == (0, [(1, 11), (2, 20)]),
    f"expected exit code 0 and [(1, 11), (2, 20)]; observed {exit_code} and {rows}",
)
