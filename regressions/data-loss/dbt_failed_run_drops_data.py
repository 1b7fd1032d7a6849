"""A dbt run that fails still drops a column of an incremental model, with all of its values.

Promise (docs/sql.md, "Creating and dropping"; docs/dbt.md, "What works"): schema changes are part of
their transaction, and a rollback undoes them. Incremental models work with `on_schema_change`, and
dbt runs each model as one transaction, so a model that fails leaves its table as it was.

Trigger: an append model with `sync_all_columns` keeps rows that its source no longer has. An edit
of the model loses the alias of a column and divides by zero, so its run fails. The edit is then
reverted. `--control` keeps the alias in the edit, which still fails.

Expected: after the failed run and the reverted edit, the model has its earlier value.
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
    model = (
        "{{ config(materialized='incremental', on_schema_change='sync_all_columns', distribution={'by': 'sale_id'}) }}"
        " select sale_id, EXPRESSION from public.sales"
        " {% if is_incremental() %} where sale_id > (select max(sale_id) from {{ this }}) {% endif %}"
    )
    write_files(directory, {"models/facts.sql": model.replace("EXPRESSION", "amount as revenue")})
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    connection.execute("DELETE FROM sales; INSERT INTO sales VALUES (2, 20)")
    alias = "revenue" if IS_CONTROL else "revnue"
    write_files(directory, {"models/facts.sql": model.replace("EXPRESSION", f"amount / (amount - 20) as {alias}")})
    if run_dbt(directory, "run") == 0:
        report_inconclusive("the division by zero did not fail")
    write_files(directory, {"models/facts.sql": model.replace("EXPRESSION", "amount as revenue")})
    exit_code = run_dbt(directory, "run")
    rows = connection.execute("SELECT * FROM pricing.facts ORDER BY 1").fetchall()
report_result(
    (exit_code, rows) == (0, [(1, 10), (2, 20)]),
    f"expected exit code 0 and [(1, 10), (2, 20)]; observed {exit_code} and {rows}",
)
