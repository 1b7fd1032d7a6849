"""A dbt snapshot records the time of a deletion wrongly by the offset of the role's time zone.

Promise (docs/dbt.md, "What works"): snapshots work, and "their own timestamps are in UTC".

Trigger: the role's TimeZone is Asia/Tokyo, and the snapshot's `updated_at` is a timestamptz column.
A source row is deleted under `hard_deletes='invalidate'`. `--control` leaves the role in UTC.

Expected: the row's dbt_valid_to is the time of the second snapshot, which follows dbt_valid_from.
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
    if not IS_CONTROL:
        connection.execute("ALTER ROLE builder SET TimeZone = 'Asia/Tokyo'")
    connection.execute("""
        CREATE TABLE prices (product_id bigint PRIMARY KEY, updated_at timestamptz);
        INSERT INTO prices VALUES (1, now() - interval '1 hour')""")
    write_files(
        directory,
        {
            "snapshots/history.sql": "{% snapshot history %} {{ config(unique_key='product_id', strategy='timestamp',"
            " updated_at='updated_at', hard_deletes='invalidate') }}"
            " select * from public.prices {% endsnapshot %}"
        },
    )
    if run_dbt(directory, "snapshot") != 0:
        report_inconclusive("the first snapshot failed")
    connection.execute("DELETE FROM prices")
    if run_dbt(directory, "snapshot") != 0:
        report_inconclusive("the second snapshot failed")
    valid_from, valid_to, age_hours = connection.execute("""
        SELECT dbt_valid_from::text, dbt_valid_to::text, round(extract(epoch FROM now() - dbt_valid_to) / 3600)
        FROM pricing.history""").fetchone()
report_result(
    age_hours == 0,
    f"expected a dbt_valid_to 0 hours ago; observed {age_hours} hours ago:"
    f" the row is valid from {valid_from} to {valid_to}",
)
