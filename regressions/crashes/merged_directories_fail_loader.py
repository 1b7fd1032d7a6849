"""CLI-8a, CLI-8b: `--duplicates skip` treats moved files as loaded, and repeating a command resumes it.

Trigger: the files of two loaded directories are moved into one. The loader asks for `--duplicates skip`, and with that option
fails with a NullPointerException, before every later directory. With `--control` only one directory's file is moved.

Expected: the command exits with 0, and loads only the new directory.
"""
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 4, 1) as cluster, cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") as connection:
    connection.execute("CREATE TABLE events (id int, note text)")
    history = cluster.directory.parent / "history"
    paths = [history / f"2024-01-0{day}" / f"events.{day}.csv" for day in (1, 2)]
    for index, path in enumerate(paths):
        write_file(path, f"id,note\n{index},a\n")
    if run_loader(cluster, history):
        report_inconclusive("the first command failed")
    (history / "2024-01").mkdir()
    for path in paths[:1] if IS_CONTROL else paths:
        path.rename(history / "2024-01" / path.name)
    write_file(history / "2024-02-01" / "events.csv", "id,note\n2,a\n")
    exit_code = run_loader(cluster, "--duplicates", "skip", history)
    keys = [row[0] for row in connection.execute("SELECT id FROM events ORDER BY id")]
report_result(exit_code == 0 and keys == [0, 1, 2], f"exit code {exit_code}; ids {keys}, expected [0, 1, 2]")
