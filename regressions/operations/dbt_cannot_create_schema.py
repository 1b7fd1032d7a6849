"""dbt cannot create any schema, so a project with a custom schema does not start.

Promise (docs/dbt.md): create each custom schema yourself, "or let dbt create them with
GRANT CREATE ON DATABASE cohash TO builder".

Trigger: the role has that privilege, and a model has the custom schema `staging`, which does not
exist. `--control` creates pricing_staging beforehand.

Expected: dbt exits with 0, and the model is in pricing_staging.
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
    connection.execute("GRANT CREATE ON DATABASE cohash TO builder")
    if IS_CONTROL:
        connection.execute("CREATE SCHEMA pricing_staging AUTHORIZATION builder")
    write_files(directory, {"models/rates.sql": "{{ config(schema='staging') }} select 1 as rate"})
    exit_code = run_dbt(directory, "run")
    schemas = [
        row[0]
        for row in connection.execute("SELECT table_schema FROM information_schema.tables WHERE table_name = 'rates'")
    ]
report_result(
    (exit_code, schemas) == (0, ["pricing_staging"]),
    f"expected exit code 0 and the model in ['pricing_staging']; observed {exit_code} and {schemas}",
)
