"""An upsert of a late directory reverts a later directory that has gained a file.

Promise (docs/cli.md): with `--upsert`, the loader stops before a new directory overwrites newer rows.
Issue 48: the loader never reverts rows with exit code 0.

Trigger: day-2 is loaded. Then day-1 arrives, day-2 gains a file, and the command runs with `--duplicates skip`,
which repeats only the added file of day-2. With `--control`, day-2 gains no file.

Expected: product 1 keeps the price 20 of day-2.
"""
import subprocess

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster


def write_file(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def run_loader(cluster, *arguments):
    """Returns the exit code."""
    command = [COHASH, "load", "--url", cluster.get_url(), *map(str, arguments)]
    return subprocess.run(command, timeout=300).returncode


with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    root = cluster.directory.parent / "history"
    connection.execute("CREATE TABLE prices (id int PRIMARY KEY, price int)")
    write_file(root / "day-2/prices.1.csv", "id,price\n1,20\n")
    if run_loader(cluster, "--upsert", root) != 0:
        report_inconclusive("the first load failed")
    write_file(root / "day-1/prices.1.csv", "id,price\n1,10\n")
    if not IS_CONTROL:
        write_file(root / "day-2/prices.2.csv", "id,price\n3,3\n")
    exit_code = run_loader(cluster, "--upsert", "--duplicates", "skip", root)
    price = connection.execute("SELECT price FROM prices WHERE id = 1").fetchone()[0]
report_result(price == 20, f"expected price 20; observed {price}, with exit code {exit_code}")
