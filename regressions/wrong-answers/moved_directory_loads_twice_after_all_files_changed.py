"""A loaded directory is loaded again after it got another path, and each of its files changed.

Promise (docs/cli.md): the loader stops if a loaded directory has another path, and its files changed.

Trigger: each of six files gains a row and has one corrected, and the directory is renamed. `--control` keeps the path.

Expected: the loader stops, and the table has the rows of the first load. A directory with other rows still loads.
"""

from pathlib import Path

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

FILE_COUNT = 6
ROW_COUNT = 3000


def write_files(directory: Path, first_id: int, is_changed: bool) -> None:
    for file_index in range(FILE_COUNT):
        rows = [f"{first_id + file_index * 10_000 + index},{index % 7}" for index in range(ROW_COUNT + is_changed)]
        if is_changed:
            rows[0] += "1"
        write_file(directory / f"sales.{file_index}.csv", "\n".join(["id,amount", *rows]))


with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    directory = cluster.directory.parent / "history" / "day-1"
    connection.execute("CREATE TABLE sales (id int, amount int) DISTRIBUTED BY (id)")
    write_files(directory, 0, is_changed=False)
    if run_loader(cluster, directory) != 0:
        report_inconclusive("the first load failed")
    write_files(directory, 0, is_changed=True)
    if not IS_CONTROL:
        directory = directory.rename(directory.with_name("day-1.done"))
    exit_code = run_loader(cluster, directory)
    write_files(directory.with_name("day-2"), 1_000_000, is_changed=False)
    observed = (exit_code != 0, run_loader(cluster, directory.with_name("day-2")), connection.execute("SELECT count(*) FROM sales").fetchone()[0])
expected = (True, 0, 2 * FILE_COUNT * ROW_COUNT)
report_result(observed == expected, f"expected (stopped, exit code of day-2, row count) = {expected}; observed {observed}")
