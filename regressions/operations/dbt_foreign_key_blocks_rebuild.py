"""A dbt contract's foreign key to another model makes every later run of that model fail.

Promise (docs/dbt.md): without `distribution`, "the rows are hashed on the primary key of the
model's contract", and a contract's `foreign_key` is enforced. Tables work.

Trigger: two table models without `distribution`; the contract of `orders` references `customers`.
The project is run three times. `--control` leaves the foreign key out.

Expected: every run exits with 0, and `orders` has the new row of its source.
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
        "CREATE TABLE sales (order_id bigint PRIMARY KEY, customer_id bigint); INSERT INTO sales VALUES (1, 7)"
    )
    foreign_key = """{type: foreign_key, to: "ref('customers')", to_columns: [customer_id]}"""
    write_files(
        directory,
        {
            "models/customers.sql": "select distinct customer_id from public.sales",
            "models/orders.sql": "select order_id, customer_id from public.sales join {{ ref('customers') }} using (customer_id)",
            "models/schema.yml": """
version: 2
models:
  - name: customers
    config: {materialized: table, contract: {enforced: true}}
    columns:
      - {name: customer_id, data_type: bigint, constraints: [{type: primary_key}]}
  - name: orders
    config: {materialized: table, contract: {enforced: true}}
    columns:
      - {name: order_id, data_type: bigint, constraints: [{type: primary_key}]}
      - {name: customer_id, data_type: bigint, constraints: [%s]}
"""
            % ("" if IS_CONTROL else foreign_key),
        },
    )
    if run_dbt(directory, "run") != 0:
        report_inconclusive("the first run failed")
    connection.execute("INSERT INTO sales VALUES (2, 8)")
    exit_codes = [run_dbt(directory, "run"), run_dbt(directory, "run", "--full-refresh")]
    rows = connection.execute("SELECT * FROM pricing.orders ORDER BY 1").fetchall()
report_result(
    (exit_codes, rows) == ([0, 0], [(1, 7), (2, 8)]),
    f"expected the exit codes [0, 0] and [(1, 7), (2, 8)]; observed {exit_codes} and {rows}",
)
