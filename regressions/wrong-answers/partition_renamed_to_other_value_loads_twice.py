"""A loaded partition directory that is renamed to another value is loaded again.

Promise (docs/cli.md): the loader stops if a loaded directory was renamed. `--duplicates skip` treats it as loaded, and
`--duplicates load` as further data.

Trigger: `y=2024` is renamed to `y=2023`, with the file in it or in its subdirectory `m=1`. `--control` leaves out the rename.

Expected: only `--duplicates load` adds the rows of the renamed directory.
"""

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    observed = []
    for table, subdirectory in (("flat", "."), ("nested", "m=1")):
        connection.execute(f"CREATE TABLE {table} (id int, price int, y int, m int) DISTRIBUTED BY (id)")
        history = cluster.directory.parent / table
        write_file(history / "y=2024" / subdirectory / f"{table}.csv", "id,price\n1,10\n")
        if run_loader(cluster, history) != 0:
            report_inconclusive(f"the first load of {table} failed")
        if not IS_CONTROL:
            (history / "y=2024").rename(history / "y=2023")
        for options in ((), ("--duplicates", "skip"), ("--duplicates", "load")):
            has_stopped = run_loader(cluster, *options, history) != 0
            observed.append((has_stopped, [year for (year,) in connection.execute(f"SELECT y FROM {table} ORDER BY y")]))
expected = 2 * [(not IS_CONTROL, [2024]), (False, [2024]), (False, [2024] if IS_CONTROL else [2023, 2024])]
report_result(observed == expected, f"expected (stopped, years) for each command = {expected}; observed {observed}")
