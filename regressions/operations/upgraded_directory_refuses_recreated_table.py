"""After an upgrade, only an admin can load a directory again into one of its tables that was dropped and created again.

Promise (docs/cli.md, "When a loaded directory has changed"): the loader then loads the files of that table.

Trigger: release 0.5.0 loads a directory into two tables. After the upgrade, one is created again, and a role with all privileges on both
repeats the command. The batch id has hashes of the dropped table, so that role may not read it. `--control` repeats it as admin.

Expected: each table has its row once.
"""
import os
import subprocess

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster

if not (previous_release := os.environ.get("COHASH_FORMAT_5")):
    report_inconclusive("COHASH_FORMAT_5 is not set")
TABLE_NAMES = ("orders", "returns")
CREATE_TABLE = "CREATE TABLE {0} (id integer) DISTRIBUTED BY (id); GRANT ALL ON {0} TO loader"

with start_cluster(2, 4, 1, "--max-heap", 512, executable=previous_release) as cluster:
    input_directory = cluster.directory.parent / "day-1"
    input_directory.mkdir()
    with cluster.open_connection() as connection:
        connection.execute("CREATE ROLE loader PASSWORD 'secret'")
        for name in TABLE_NAMES:
            connection.execute(CREATE_TABLE.format(name))
            (input_directory / f"{name}.csv").write_text("id\n1\n")
    subprocess.run([previous_release, "load", "--url", cluster.get_url(), input_directory], check=True, capture_output=True, timeout=120)
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start", "--max-heap", 512)
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("DROP TABLE returns; " + CREATE_TABLE.format("returns"))
    url = cluster.get_url() if IS_CONTROL else "postgresql://loader:secret@" + cluster.get_url().split("@")[1]
    process = subprocess.run([COHASH, "load", "--url", url, input_directory], capture_output=True, text=True, timeout=120)
    row_counts = [connection.execute(f"SELECT count(*) FROM {name}").fetchone()[0] for name in TABLE_NAMES]

print(process.stderr, end="")
report_result(row_counts == [1, 1], f"expected: the row counts [1, 1]; observed: {row_counts} and exit code {process.returncode}")
