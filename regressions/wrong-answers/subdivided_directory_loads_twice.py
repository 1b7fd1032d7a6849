"""CLI-8b; docs/cli.md: a command that has a directory with a removed file loads no new files into its tables, even from earlier directories.

Trigger: all 30 files of the loaded directory history are moved, unchanged, into one subdirectory each. A directory without files is no
batch, so it does not count as changed. The repeated command commits every file that the batch id does not record, and then stops.
With `--control` the largest file stays in history.

Expected: no row is stored twice.
"""
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

FILE_COUNT = 30

with start_cluster(2, 4, 1) as cluster, cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") as connection:
    connection.execute("CREATE TABLE events (id int, note text)")
    history = cluster.directory.parent / "history"
    for day in range(FILE_COUNT):
        write_file(history / f"events.{day}.csv", "id,note\n" + "".join(f"{10_000 + 100 * day + index},a\n" for index in range(10 + day)))
    if run_loader(cluster, history):
        report_inconclusive("the first command failed")
    for day in range(FILE_COUNT - 1 if IS_CONTROL else FILE_COUNT):
        (history / f"day-{day}").mkdir()
        (history / f"events.{day}.csv").rename(history / f"day-{day}" / "events.csv")
    exit_code = run_loader(cluster, history)
    row_count, id_count = connection.execute("SELECT count(*), count(DISTINCT id) FROM events").fetchone()
report_result(row_count == id_count, f"exit code {exit_code}; {row_count} rows with {id_count} distinct ids")
