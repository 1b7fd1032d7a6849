"""A directory and its copy are both loaded if the second command starts before the first commits.

Promise (CLI-8; docs/cli.md "Many batches"): a command stops at a directory with the name and files
of one from another path. Release bb043029 gave both one batch id, which committed once.

Trigger: two commands load the same delivery from two paths, and the nodes are paused until both
have opened their transactions. The control runs them one after the other.

Expected: the table has one row.
"""
import subprocess
import time

from harness import COHASH, IS_CONTROL, pause_processes, report_inconclusive, report_result, start_cluster

LOADER_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE query ILIKE 'COPY%' OR query ILIKE 'COMMIT%'"


def start_loader(cluster, parent_name):
    directory = cluster.directory.parent / parent_name / "day-1"
    directory.mkdir(parents=True)
    (directory / "sales.csv").write_text("day,amount\n1,100\n")
    return subprocess.Popen([COHASH, "load", "--url", cluster.get_url(), str(directory)])


with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales (day integer, amount integer)")
    if IS_CONTROL:
        exit_codes = [start_loader(cluster, name).wait(120) for name in ("first", "second")]
    else:
        with pause_processes(cluster.list_processes("node")):
            loaders = [start_loader(cluster, name) for name in ("first", "second")]
            deadline = time.monotonic() + 40
            while connection.execute(LOADER_QUERY).fetchone()[0] < 2 and time.monotonic() < deadline:
                time.sleep(0.1)
        exit_codes = [loader.wait(120) for loader in loaders]
    row_count = connection.execute("SELECT count(*) FROM sales").fetchone()[0]
if row_count == 0:
    report_inconclusive(f"no load committed; exit codes {exit_codes}")
report_result(row_count == 1, f"exit codes {exit_codes}; {row_count} rows, expected 1")
