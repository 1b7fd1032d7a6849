"""FAIL-6: a restarted coordinator catches up while clients use the other two.

One coordinator is down while the others commit 7,200 small changes. Those fit one segment of the Raft log, so the
leader sends the entries instead of a snapshot. It restarts while six clients run short queries on the others.

Expected: it reports a quorum within 40 s of its start. With the bug, each query makes it scan its unapplied entries
under the log's lock, which starves the catch-up. --wipe also empties its disk. --control runs no query meanwhile.
"""

import contextlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

CLIENT_COUNT, TIMEOUT_SECONDS = 6, 40
is_stopped = threading.Event()


def append_entries(client_index):
    with cluster.open_connection(client_index % 2) as connection:
        for number in range(1200):
            connection.execute(f"CREATE OR REPLACE VIEW view_{client_index} AS SELECT {number} AS number")


def run_queries(client_index):
    with cluster.open_connection(client_index % 2) as connection:
        while not IS_CONTROL and not is_stopped.wait(0.02):
            with contextlib.suppress(psycopg.Error):
                connection.execute("SELECT count(*) FROM sales")


def has_quorum():
    with contextlib.suppress(psycopg.Error), cluster.open_connection(2) as connection:
        return connection.execute("SELECT quorum_available FROM cohash.cluster").fetchone()[0]
    return False


with start_cluster(2, 8, 3) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
    cluster.open_connection().execute("CREATE TABLE sales (id integer); INSERT INTO sales VALUES (1)")
    process = cluster.list_processes("coordinator")[2]
    cluster.kill_process(process, wipe="--wipe" in sys.argv)
    list(executor.map(append_entries, range(CLIENT_COUNT)))
    try:
        executor.map(run_queries, range(CLIENT_COUNT))
        cluster.start_process(process)
        start_time = time.monotonic()
        while not (is_current := has_quorum()) and time.monotonic() - start_time < TIMEOUT_SECONDS:
            time.sleep(0.5)
    finally:
        is_stopped.set()
    report_result(is_current, f"quorum_available is {is_current} after {time.monotonic() - start_time:.0f} s")
