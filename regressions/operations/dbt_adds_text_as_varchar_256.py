"""dbt adds a new `text` column as varchar(256), so a longer value fails every later run.

Promise (docs/dbt.md, "What works"): incremental models work with `on_schema_change`, and snapshots work.

Trigger: the source of an append model and of a snapshot gains a `text` column, and a new row has a
value of 300 characters. `--control` gives the value 200 characters.

Expected: the second build exits with 0, and both relations have the whole value.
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
    value_length = 200 if IS_CONTROL else 300
    connection.execute("CREATE TABLE reviews (review_id bigint PRIMARY KEY); INSERT INTO reviews VALUES (1)")
    write_files(
        directory,
        {
            "models/facts.sql": "{{ config(materialized='incremental', on_schema_change='append_new_columns') }}"
            " select * from public.reviews"
            " {% if is_incremental() %} where review_id > (select max(review_id) from {{ this }}) {% endif %}",
            "snapshots/history.sql": "{% snapshot history %} {{ config(unique_key='review_id', strategy='check',"
            " check_cols=['review_id']) }} select * from public.reviews {% endsnapshot %}",
        },
    )
    if run_dbt(directory, "build") != 0:
        report_inconclusive("the first build failed")
    connection.execute(
        f"ALTER TABLE reviews ADD COLUMN body text; INSERT INTO reviews VALUES (2, repeat('x', {value_length}))"
    )
    exit_code = run_dbt(directory, "build")
    columns = connection.execute("""
        SELECT table_name, data_type, character_maximum_length FROM information_schema.columns
        WHERE table_schema = 'pricing' AND column_name = 'body' ORDER BY 1""").fetchall()
    lengths = [
        connection.execute(f"SELECT max(length(body)) FROM pricing.{column[0]}").fetchone()[0] for column in columns
    ]
report_result(
    (exit_code, lengths) == (0, [value_length] * 2),
    f"expected exit code 0 and two values of {value_length} characters; observed {exit_code} and {lengths} in {columns}",
)
