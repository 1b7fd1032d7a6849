"""CLI-8b; docs/cli.md: a command that has a directory with a removed file loads no new files into its tables, even from earlier directories.

Trigger: the largest file of the loaded partition directory day=2 is moved to day=1. The repeated command commits it again, and only then
stops at day=2. With `--control` the smaller file is moved.

Expected: no row is stored twice.
"""
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 4, 1) as cluster, cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") as connection:
    connection.execute("CREATE TABLE events (id int, note text, day int)")
    history = cluster.directory.parent / "history"
    for name, keys in (("events.1.csv", range(100, 110)), ("events.2.csv", range(200, 220))):
        write_file(history / "day=2" / name, "id,note\n" + "".join(f"{key},a\n" for key in keys))
    if run_loader(cluster, history):
        report_inconclusive("the first command failed")
    moved_name = "events.1.csv" if IS_CONTROL else "events.2.csv"
    (history / "day=1").mkdir()
    (history / "day=2" / moved_name).rename(history / "day=1" / moved_name)
    exit_code = run_loader(cluster, history)
    counts = connection.execute("SELECT count(*), count(DISTINCT id) FROM events").fetchone()
report_result(counts == (30, 30), f"exit code {exit_code}; {counts[0]} rows with {counts[1]} distinct ids, expected 30")
