"""A dbt seed drops an offset, a time of day or digits without a message.

Promise (docs/dbt.md): a seed fails if it would lose an offset. Issue 49: dbt stores the value that the file has, or fails.

Trigger: the values below. `--control` has values that lose nothing.

Expected: the seeds with a zone or a time of day fail, and the number is stored exactly or fails.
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

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE ROLE builder PASSWORD 'a long passphrase'; CREATE SCHEMA pricing AUTHORIZATION builder")
    directory = cluster.directory.parent / "project"
    write_files(directory, {"dbt_project.yml": PROJECT, "profiles.yml": PROFILE % (connection.info.host, connection.info.port)})
    number = "1234.5" if IS_CONTROL else "12345678901234567890123456789012.5"
    lossy_values = {"twelve_hour": ("timestamp", "2024-01-01 11:30 PM -05:00"),
                    "named_zone": ("timestamp", "2024-01-01 23:30:00 Europe/Paris"),
                    "declared_date": ("date", "2024-01-01 23:30:00-05:00")}
    project = PROJECT + "seeds:\n  pricing:\n"
    for name, (type_name, text) in lossy_values.items():
        project += f"    {name}: {{+column_types: {{item: {type_name}}}}}\n"
        write_files(directory, {f"seeds/{name}.csv": f"item\n{text[:10] if IS_CONTROL else text}\n"})
    write_files(directory, {"dbt_project.yml": project, "seeds/long_number.csv": f"item\n{number}\n"})
    run_dbt(directory, "seed")
    tables = connection.execute("SELECT table_name FROM information_schema.tables WHERE table_schema = 'pricing'").fetchall()
    observed = {name: connection.execute(f"SELECT item::text FROM pricing.{name}").fetchone()[0] for name, in tables}
is_right = observed.get("long_number", number) == number and (IS_CONTROL or observed.keys().isdisjoint(lossy_values))
report_result(is_right, f"stored values: {observed}")
