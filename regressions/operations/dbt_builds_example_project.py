"""dbt builds the example project, updates it, and rebuilds it, as a role that owns one schema.

Promise (docs/dbt.md): seeds, views, tables, incremental models, snapshots, tests, grants and docs work.

COHASH_DBT is the `dbt` command of an environment with dbt-core and psycopg 3.

Expected: every command succeeds, and the incremental models equal their full refresh.
"""

import json
import os
import shutil
import subprocess
from pathlib import Path

from harness import report_inconclusive, report_result, start_cluster

ADAPTER_DIRECTORY = Path(__file__).resolve().parents[2] / "dbt-cohash"
DETAILS = ("--vars", "{with_details: true}")
EXPECTED_ROWS = {
    "SELECT category, share::text FROM category_shares": [("Chef's, 100%", "0.89"), ("Garden", "0.11")],
    "SELECT sale_id, discount::text FROM discount_log": [(1, "1.10"), (2, "5.00"), (3, "0.00"), (4, "1.00"), (5, "21.00")],
    "SELECT day::text, category, revenue::text FROM daily_revenue": [
        ("2024-01-01", "Chef's, 100%", "20.00"),
        ("2024-01-01", "Garden", "9.00"),
        ("2024-01-02", "Chef's, 100%", "49.00"),
        ("2024-01-05", "Chef's, 100%", "4.00"),
    ],
    "SELECT customer_id, revenue::text, active_days, categories FROM customer_value": [
        (1, "34.00", 1, "Garden/Chef's, 100%"),
        (2, "44.00", 1, "Chef's, 100%/Chef's, 100%"),
        (3, "4.00", 0, "Chef's, 100%"),
    ],
    "SELECT customer_id, segment, dbt_valid_to IS NULL FROM customer_segments": [
        (1, "business", True),
        (1, "retail", False),
        (2, "business", True),
        (3, "retail", True),
    ],
    "SELECT has_table_privilege('analysts', 'category_revenue', 'select')": [(True,)],
    "SELECT relname FROM pg_class WHERE relname LIKE '%\\_\\_dbt%'": [],
}

if "COHASH_DBT" not in os.environ:
    report_inconclusive("COHASH_DBT is not set")

with start_cluster() as cluster:
    project_directory = shutil.copytree(ADAPTER_DIRECTORY / "example", cluster.directory.parent / "project")
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute((project_directory / "sources.sql").read_text())
    connection.execute("""
        CREATE ROLE builder PASSWORD 'a long passphrase';
        CREATE SCHEMA pricing AUTHORIZATION builder;
        GRANT SELECT, REFERENCES ON customers, sales TO builder;
        SET search_path = pricing, public""")
    environment = os.environ | {
        "PYTHONPATH": str(ADAPTER_DIRECTORY / "src"),
        "PGHOST": connection.info.host,
        "PGPORT": str(connection.info.port),
        "PGUSER": "builder",
        "PGPASSWORD": "a long passphrase",
    }

    def run_dbt(*arguments: str) -> None:
        command = [os.environ["COHASH_DBT"], *arguments]
        if subprocess.run(command, cwd=project_directory, env=environment, timeout=300).returncode != 0:
            report_result(False, f"dbt {' '.join(arguments)} failed")

    run_dbt("build")
    connection.execute("""
        UPDATE customers SET segment = 'business' WHERE customer_id = 1;
        INSERT INTO customers VALUES (3, 'retail');
        INSERT INTO sales VALUES (4, 2, 2, '2024-01-02', 24), (5, 3, 2, '2024-01-05', 4)""")
    for options in ((), ("--full-refresh",)):
        run_dbt("build", *DETAILS, *options)
        for query, expected_rows in EXPECTED_ROWS.items():
            if (rows := sorted(connection.execute(query))) != expected_rows:
                report_result(False, f"after dbt build {options}, {query} returned {rows}, expected {expected_rows}")
    run_dbt("docs", "generate", *DETAILS)
    model = json.loads((project_directory / "target" / "catalog.json").read_text())["nodes"]["model.pricing.discounts"]
comments = [model["metadata"]["comment"], model["columns"]["discount"]["comment"]]
report_result(
    comments == ["Each sale's discount from the list price", "Negative if over 100% of the list price was paid"],
    f"all rows are as expected; the catalog has the comments {comments}",
)
