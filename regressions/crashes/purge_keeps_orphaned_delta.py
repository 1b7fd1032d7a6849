"""BAK-6: when PURGE DELETED ROWS returns, no staged delta holds a row that was deleted before it began.

The coordinator crashes while it stages a batch, and is restarted. The client resends the batch under
its id, as docs/operations.md says. One row is then deleted and purged, with every process running.

Expected: no file of a node has the row, or the purge fails.
With the bug, the purge succeeds while the deltas of the first attempt are still in `staged/`.
Control: the coordinator does not crash.
"""

import concurrent.futures
import contextlib
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, pause_processes, report_inconclusive, report_result, start_cluster

MARKER = "erased-person@example.com"


def send_batch(cluster):
    with cluster.open_connection() as connection, connection.transaction():
        connection.execute("SET LOCAL cohash.batch_id = 'customers-1'")
        connection.execute(f"INSERT INTO customers VALUES (7, '{MARKER}'), (8, 'other@example.com')")


def find_marked_files(cluster):
    paths = []
    for node in cluster.list_processes("node"):
        for path in Path(node["data_directory"]).rglob("*"):
            with contextlib.suppress(OSError):
                if MARKER.encode() in path.read_bytes():
                    paths.append(str(path.relative_to(cluster.directory)))
    return paths


with start_cluster(2, 4) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
    with cluster.open_connection() as connection:
        connection.execute(
            "CREATE TABLE customers (customer_id bigint PRIMARY KEY, email text) DISTRIBUTED BY (customer_id)"
        )
    coordinator = cluster.list_processes("coordinator")[0]
    # The paused node keeps the batch between staging and commit.
    with pause_processes(cluster.list_processes("node")[1:]):
        first_attempt = executor.submit(send_batch, cluster)
        deadline = time.monotonic() + 20
        while not find_marked_files(cluster):
            if time.monotonic() > deadline:
                report_inconclusive("the batch was not staged within 20 s")
            time.sleep(0.1)
        time.sleep(0.5)
        if not IS_CONTROL:
            cluster.kill_process(coordinator)
    first_attempt.exception()
    cluster.run_command("start")
    cluster.run_command("wait")
    send_batch(cluster)
    with cluster.open_connection() as connection:
        connection.execute("DELETE FROM customers WHERE customer_id = 7")
        try:
            connection.execute("PURGE DELETED ROWS")
        except psycopg.Error as error:
            report_result(error.sqlstate == "55000", f"the purge failed with {error.sqlstate}: {error}")
    marked_files = find_marked_files(cluster)
report_result(not marked_files, f"the purge succeeded; files that have the deleted row: {marked_files}")
