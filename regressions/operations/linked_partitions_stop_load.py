"""A command stops after its first batch, if two partitions have symbolic links to one directory.

Promise (docs/cli.md): the directories of one command are never copies of each other.

Trigger: `year=2023/data` and `year=2024/data` are links to the same directory. `--control` makes them copies.

Expected: both partitions load, and a repetition of the command changes nothing.
"""

import shutil

from harness import IS_CONTROL, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE prices (id int, price int, year int) DISTRIBUTED BY (id)")
    original = cluster.directory.parent / "data"
    write_file(original / "prices.csv", "id,price\n1,10\n")
    history = original.with_name("history")
    for year in (2023, 2024):
        path = history / f"year={year}" / "data"
        path.parent.mkdir(parents=True)
        if IS_CONTROL:
            shutil.copytree(original, path)
        else:
            path.symlink_to(original)
    observed = ([run_loader(cluster, history) for _ in range(2)], connection.execute("SELECT year FROM prices ORDER BY year").fetchall())
expected = ([0, 0], [(2023,), (2024,)])
report_result(observed == expected, f"expected (exit codes, years) = {expected}; observed {observed}")
