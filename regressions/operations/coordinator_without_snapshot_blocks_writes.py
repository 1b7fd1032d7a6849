"""FAIL-6, FAIL-9: one coordinator whose snapshot files are missing does not stop the cluster's writes.

The snapshots of coordinator 2 are deleted while it is stopped; its log no longer begins at index 0. It is
started. The other two are then restarted in an order that leaves coordinator 2 with the longest log.

Expected: coordinator 2 refuses to start or recovers, and the two intact ones commit an INSERT.
With --control, the snapshots stay.
"""
import contextlib
import socket
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
from harness import IS_CONTROL, report_result, start_cluster


def insert_row(cluster, sale_id, timeout_seconds):
    """Returns the command tag or the error of an INSERT through coordinator 0."""
    try:
        with cluster.open_connection() as connection:
            timer = threading.Timer(timeout_seconds, connection.cancel)
            timer.start()
            try:
                return connection.execute(f"INSERT INTO sales VALUES ({sale_id})").statusmessage
            finally:
                timer.cancel()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def start_coordinator(cluster, coordinator_index):
    """Returns 5 s after the coordinator accepts connections, which allows for an election; or after 40 s."""
    cluster.start_process(cluster.list_processes("coordinator")[coordinator_index])
    url = urlsplit(cluster.get_url(coordinator_index))
    end_time = time.monotonic() + 40
    while time.monotonic() < end_time:
        with contextlib.suppress(OSError), socket.create_connection((url.hostname, url.port)):
            time.sleep(5)
            return
        time.sleep(0.2)


def kill_coordinator(cluster, coordinator_index):
    coordinator = cluster.list_processes("coordinator")[coordinator_index]
    with contextlib.suppress(ProcessLookupError):
        cluster.kill_process(coordinator)
    return coordinator


with start_cluster(2, 4, 3) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (sale_id integer) DISTRIBUTED BY (sale_id)")
        connection.execute("PURGE DELETED ROWS")  # Takes snapshots, as 2,048 log entries would.
    damaged = kill_coordinator(cluster, 2)
    if not IS_CONTROL:
        for path in Path(damaged["data_directory"]).glob("raft/*/sm/snapshot.*"):
            path.unlink()
    start_coordinator(cluster, 2)
    kill_coordinator(cluster, 1)
    print("with coordinator 1 down:", insert_row(cluster, 1, 25))
    kill_coordinator(cluster, 0)
    start_coordinator(cluster, 1)
    start_coordinator(cluster, 0)
    outcome = insert_row(cluster, 2, 45)
report_result(outcome == "INSERT 0 1", f"with both intact coordinators running: {outcome}")
