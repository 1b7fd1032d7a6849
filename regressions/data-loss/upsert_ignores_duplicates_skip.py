"""With --upsert, --duplicates skip loads the old files again, and so reverts a later batch.

Promise (docs/cli.md, "When a loaded directory has changed"; `cohash load --help`): if files were only
added, "--duplicates skip loads the added files, and --duplicates load all".

Trigger: day-1 sets a price to 10 and day-2 to 20. Then day-1 gains a late file with another
product, and the command is repeated with `--upsert --duplicates skip`. `--control` puts the late
file into a new directory.

Expected: product 1 still costs 20. Product 2 is loaded, unless the command fails.
"""

import subprocess

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster


def write_file(path, row):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"product_id,price\n{row}\n")


def run_loader(cluster, directory):
    command = [COHASH, "load", "--url", cluster.get_url(), "--upsert", "--duplicates", "skip", f"prices={directory}"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    print(process.stdout + process.stderr, end="")
    return process.returncode


with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE prices (product_id integer PRIMARY KEY, price integer)")
    history = cluster.directory.parent / "history"
    write_file(history / "day-1" / "part-0.csv", "1,10")
    write_file(history / "day-2" / "part-0.csv", "1,20")
    if run_loader(cluster, history) != 0:
        report_inconclusive("the first load failed")
    write_file(history / ("day-3" if IS_CONTROL else "day-1") / "part-1.csv", "2,5")
    exit_code = run_loader(cluster, history)
    rows = connection.execute("SELECT * FROM prices ORDER BY 1").fetchall()
report_result(
    rows == [(1, 20), (2, 5)] or (exit_code != 0 and rows == [(1, 20)]),
    f"expected [(1, 20), (2, 5)]; observed exit code {exit_code} and {rows}",
)
