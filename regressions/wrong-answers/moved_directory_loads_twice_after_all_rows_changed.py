"""A loaded directory is loaded again after it was moved within its file system, and each of its rows changed.

Promise (docs/cli.md): the loader stops if a loaded directory has another path, and its files changed.

Trigger: the directory is moved, and the amount of every row is corrected. `--control` keeps the path.

Expected: the loader stops, and the table has the rows of the first load. A new directory with the same ids still loads,
also if it reuses the inode number of the deleted one.
"""

import shutil

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

ROW_COUNT = 100


def format_rows(amount: int) -> str:
    return "\n".join(["id,amount", *(f"{index},{amount}" for index in range(ROW_COUNT))])


with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    directory = cluster.directory.parent / "history" / "day-1"
    connection.execute("CREATE TABLE sales (id int, amount int) DISTRIBUTED BY (id)")
    write_file(directory / "sales.csv", format_rows(1))
    if run_loader(cluster, directory) != 0:
        report_inconclusive("the first load failed")
    if not IS_CONTROL:
        directory = directory.rename(directory.with_name("corrected"))
    write_file(directory / "sales.csv", format_rows(2))
    exit_code = run_loader(cluster, directory)
    shutil.rmtree(directory)
    write_file(directory.with_name("day-2") / "sales.csv", format_rows(3))
    observed = (exit_code != 0, run_loader(cluster, directory.with_name("day-2")), connection.execute("SELECT count(*) FROM sales").fetchone()[0])
expected = (True, 0, 2 * ROW_COUNT)
report_result(observed == expected, f"expected (stopped, exit code of day-2, row count) = {expected}; observed {observed}")
