"""A dbt seed loses the offsets of its timestamps without a message.

Promise (docs/dbt.md, "What works"): seeds work.

Trigger: a seed has two times one hour apart, on both sides of a change of clocks, each with its
offset. `--control` writes the same two instants in UTC.

Expected: the stored values are one hour apart, or the seed fails.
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
    times = (
        ["2024-10-27T00:30:00Z", "2024-10-27T01:30:00Z"]
        if IS_CONTROL
        else ["2024-10-27T02:30:00+02:00", "2024-10-27T02:30:00+01:00"]
    )
    write_files(directory, {"seeds/promotions.csv": f"promotion_id,starts_at\n1,{times[0]}\n2,{times[1]}\n"})
    if run_dbt(directory, "seed") != 0:
        report_result(not IS_CONTROL, "the seed was refused")
    stored_times = [
        row[0]
        for row in connection.execute("SELECT starts_at::timestamptz FROM pricing.promotions ORDER BY promotion_id")
    ]
difference = (stored_times[1] - stored_times[0]).total_seconds()
report_result(
    difference == 3600, f"expected times 3600 s apart; observed {difference} s: {[str(time) for time in stored_times]}"
)
