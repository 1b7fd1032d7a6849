"""CLI-8b; docs/cli.md: the loader recognizes a loaded directory by one of its five largest files, and stops if a file was removed.

Trigger: the smaller file of the loaded directory history/inbox is moved, not copied, to history/archive. The repeated command commits
it again, and only then stops at inbox, because a directory that retains its largest file is assumed to retain the others.
With `--control` the larger file is moved.

Expected: no row is stored twice.
"""
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 4, 1) as cluster, cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") as connection:
    connection.execute("CREATE TABLE events (id int, note text)")
    history = cluster.directory.parent / "history"
    for name, keys in (("events.1.csv", range(100, 110)), ("events.2.csv", range(200, 220))):
        write_file(history / "inbox" / name, "id,note\n" + "".join(f"{key},a\n" for key in keys))
    if run_loader(cluster, history):
        report_inconclusive("the first command failed")
    moved_name = "events.2.csv" if IS_CONTROL else "events.1.csv"
    (history / "archive").mkdir()
    (history / "inbox" / moved_name).rename(history / "archive" / moved_name)
    exit_code = run_loader(cluster, history)
    counts = connection.execute("SELECT count(*), count(DISTINCT id) FROM events").fetchone()
report_result(counts == (30, 30), f"exit code {exit_code}; {counts[0]} rows with {counts[1]} distinct ids, expected 30")
