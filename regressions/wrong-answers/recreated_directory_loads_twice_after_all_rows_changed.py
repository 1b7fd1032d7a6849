"""A loaded directory is loaded again after a move to another file system, if each of its rows changed.

Promise (docs/cli.md): the loader stops if a loaded directory has another path, and its files changed.

Trigger: the directory is copied and its original deleted, as `mv` does between file systems, and the amount of every row
is corrected. `--control` corrects one row.

Expected: the loader stops, and the table has the rows of the first load.
"""

import shutil

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

ROW_COUNT = 100


def format_rows(corrected_count: int) -> str:
    return "\n".join(["id,amount", *(f"{index},{2 if index < corrected_count else 1}" for index in range(ROW_COUNT))])


with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    original = cluster.directory.parent / "history" / "day-1"
    connection.execute("CREATE TABLE sales (id int, amount int) DISTRIBUTED BY (id)")
    write_file(original / "sales.csv", format_rows(0))
    if run_loader(cluster, original) != 0:
        report_inconclusive("the first load failed")
    directory = shutil.copytree(original, original.with_name("corrected"))
    shutil.rmtree(original)
    write_file(directory / "sales.csv", format_rows(1 if IS_CONTROL else ROW_COUNT))
    observed = (run_loader(cluster, directory) != 0, connection.execute("SELECT count(*) FROM sales").fetchone()[0])
expected = (True, ROW_COUNT)
report_result(observed == expected, f"expected (stopped, row count) = {expected}; observed {observed}")
