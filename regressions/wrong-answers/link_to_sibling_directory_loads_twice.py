"""A symbolic link to a file of a sibling directory loads the rows of that file twice.

Promise: the loader never doubles rows with exit code 0.

Trigger: `history/latest/events.csv` links to `history/day-1/events.csv`. `--control` leaves out the link.

Expected: the command fails, or the table has the row once.
"""

from harness import IS_CONTROL, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE events (id int) DISTRIBUTED BY (id)")
    history = cluster.directory.parent / "history"
    write_file(history / "day-1" / "events.csv", "id\n1\n")
    (history / "latest").mkdir()
    if not IS_CONTROL:
        (history / "latest" / "events.csv").symlink_to("../day-1/events.csv")
    exit_code = run_loader(cluster, history)
    (row_count,) = connection.execute("SELECT count(*) FROM events").fetchone()
report_result(row_count == 1 or (exit_code != 0 and row_count == 0), f"exit code {exit_code}, and {row_count} rows for one row of a file")
