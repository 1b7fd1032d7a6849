"""CLI-8b; docs/cli.md: if a loaded directory "has another path, and some of its files changed", the loader stops.

Trigger: a loaded directory of five files is renamed and gains a small one, which `--duplicates skip` loads. It is renamed again,
and its largest file is corrected. The next four are in the ids of two paths, so the loader takes them for files that directories share.
With `--control` the first rename is omitted.

Expected: the last command stops, or stores no row twice.
"""
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file


def format_rows(keys, note="a"):
    return "id,note\n" + "".join(f"{key},{note}\n" for key in keys)


with start_cluster(2, 4, 1) as cluster, cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") as connection:
    connection.execute("CREATE TABLE events (id int, note text)")
    history = cluster.directory.parent / "history"
    directory = history / "incoming"
    for index in range(1, 6):
        write_file(directory / f"events.{index}.csv", format_rows(range(100 * index, 100 * index + 10 + index)))
    exit_codes = [run_loader(cluster, history)]
    if not IS_CONTROL:
        directory = directory.rename(history / "2024-01")
    write_file(directory / "events.6.csv", format_rows(range(600, 605)))
    exit_codes.append(run_loader(cluster, "--duplicates", "skip", history))
    if exit_codes != [0, 0]:
        report_inconclusive(f"the first two commands exited with {exit_codes}")
    directory = directory.rename(history / "2024-01-corrected")
    write_file(directory / "events.5.csv", format_rows(range(500, 515), "b"))
    exit_code = run_loader(cluster, history)
    counts = connection.execute("SELECT count(*), count(DISTINCT id) FROM events").fetchone()
report_result(counts == (70, 70), f"exit code {exit_code}; {counts[0]} rows with {counts[1]} distinct ids, expected 70")
