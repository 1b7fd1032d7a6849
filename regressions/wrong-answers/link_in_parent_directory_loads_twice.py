"""A symbolic link to a file of a subdirectory loads the rows of that file twice.

Promise (issue 48): the loader never doubles rows with exit code 0.

Trigger: `history/events.latest.csv` links to the file of the latest day. `--control` leaves out the link.

Expected: after each day, the command succeeds and the table has each row once.
"""

from harness import IS_CONTROL, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE events (id int, name text) DISTRIBUTED BY (id)")
    history = cluster.directory.parent / "history"
    link = history / "events.latest.csv"
    observed = []
    for day in (1, 2):
        write_file(history / f"day-{day}" / "events.csv", f"id,name\n{day},click\n")
        if not IS_CONTROL:
            link.unlink(missing_ok=True)
            link.symlink_to(f"day-{day}/events.csv")
        observed.append((run_loader(cluster, history), connection.execute("SELECT id FROM events ORDER BY id").fetchall()))
expected = [(0, [(1,)]), (0, [(1,), (2,)])]
report_result(observed == expected, f"expected (exit code, ids) for each day = {expected}; observed {observed}")
