"""CLI-8b; docs/cli.md: a directory with another path, no loaded data file and none of the sampled rows is loaded as a new directory.

Trigger: a daily job loads 2024/01/01, whose only file has a header and no row. Every later day in another month that has such a file
beside its new rows is then refused as a renamed copy. Release 0.4.0 loads it. With `--control` the first day has a row.

Expected: the second command exits with 0, and stores its 10 rows.
"""
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

HEADER = "id,note\n"

with start_cluster(2, 4, 1) as cluster, cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") as connection:
    connection.execute("CREATE TABLE events (id int, note text)")
    history = cluster.directory.parent / "history"
    write_file(history / "2024/01/01/events.east.csv", HEADER + ("1,a\n" if IS_CONTROL else ""))
    if run_loader(cluster, history / "2024/01/01"):
        report_inconclusive("the first command failed")
    write_file(history / "2024/02/03/events.east.csv", HEADER)
    write_file(history / "2024/02/03/events.west.csv", HEADER + "".join(f"{key},a\n" for key in range(100, 110)))
    exit_code = run_loader(cluster, history / "2024/02/03")
    row_count = connection.execute("SELECT count(*) FROM events WHERE id >= 100").fetchone()[0]
report_result((exit_code, row_count) == (0, 10), f"exit code {exit_code} and {row_count} new rows, expected 0 and 10")
