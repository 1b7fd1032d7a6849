"""Resuming a load after ALTER COLUMN TYPE stores the committed directories twice.

Promise (docs/cli.md, "Many batches"): "To resume an interrupted load, repeat the command." The
loader does not send the directories that have committed again.

Trigger: the third of three directories fails, because a value does not fit an integer column. The
column is widened with ALTER TABLE ... ALTER COLUMN ... TYPE bigint, which keeps the rows, and the
command is repeated, as the loader advises. `--control` corrects the value instead of the column.

Expected: each day is in the table once, or the command exits with a nonzero code and stores no
day twice.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster


def run_loader(cluster, directory):
    process = subprocess.run(
        [COHASH, "load", "--url", cluster.get_url(), str(directory)], capture_output=True, text=True, timeout=120
    )
    print(process.stdout + process.stderr, end="")
    return process.returncode


with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales (day integer, cents integer) DISTRIBUTED BY (day)")
    history = cluster.directory.parent / "history"
    for day, cents in enumerate([100, 200, 3_000_000_000], 1):
        (history / f"day-{day}").mkdir(parents=True)
        (history / f"day-{day}" / "sales.csv").write_text(f"day,cents\n{day},{cents}\n")
    if run_loader(cluster, history) == 0:
        report_inconclusive("the integer column accepted 3000000000")
    if IS_CONTROL:
        (history / "day-3" / "sales.csv").write_text("day,cents\n3,300\n")
    else:
        connection.execute("ALTER TABLE sales ALTER COLUMN cents TYPE bigint")
    exit_code = run_loader(cluster, history)
    days = [row[0] for row in connection.execute("SELECT day FROM sales ORDER BY day")]
report_result(
    days == [1, 2, 3] or (exit_code != 0 and days == [1, 2]),
    f"expected the days [1, 2, 3]; observed exit code {exit_code} and the days {days}",
)
