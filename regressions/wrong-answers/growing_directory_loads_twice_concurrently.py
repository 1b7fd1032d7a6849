"""Two overlapping commands both load the old file of a directory that gains a file between their starts.

Promise (docs/cli.md, "When a loaded directory has changed"): a command stops at a directory that has gained files.

Trigger: the nodes are paused until both commands have opened their transactions. `--control` runs them one after the other.

Expected: the table has the row of the first file once.
"""
import subprocess
import time

from harness import COHASH, IS_CONTROL, Cluster, pause_processes, report_inconclusive, report_result, start_cluster

LOADER_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE query ILIKE 'COPY%' OR query ILIKE 'COMMIT%'"


def start_loader(cluster: Cluster, sale_id: int) -> subprocess.Popen[bytes]:
    directory = cluster.directory.parent / "day-1"
    directory.mkdir(exist_ok=True)
    (directory / f"sales.{sale_id}.csv").write_text(f"sale_id\n{sale_id}\n")
    return subprocess.Popen([COHASH, "load", "--url", cluster.get_url(), str(directory)])


with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales (sale_id integer)")
    if IS_CONTROL:
        exit_codes = [start_loader(cluster, sale_id).wait(120) for sale_id in (1, 2)]
    else:
        loaders = []
        with pause_processes(cluster.list_processes("node")):
            for sale_id in (1, 2):
                loaders.append(start_loader(cluster, sale_id))
                deadline = time.monotonic() + 40
                while connection.execute(LOADER_QUERY).fetchone()[0] < len(loaders) and time.monotonic() < deadline:
                    time.sleep(0.1)
        exit_codes = [loader.wait(120) for loader in loaders]
    row_count = connection.execute("SELECT count(*) FROM sales WHERE sale_id = 1").fetchone()[0]
if row_count == 0:
    report_inconclusive(f"no load committed; exit codes {exit_codes}")
report_result(row_count == 1, f"exit codes {exit_codes}; the first row is stored {row_count} times, expected once")
