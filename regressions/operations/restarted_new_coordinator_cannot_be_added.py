"""SYS-3, SYS-5 (docs/operations.md, "To add a coordinator"): ADD COORDINATOR works while every coordinator runs and lists the address.

The log has a snapshot. During ALTER SYSTEM ADD COORDINATOR, a fourth coordinator is killed just after it has stored that
snapshot. It is started again after 8 s, with the same command line and directory.

Expected: a repetition of the statement succeeds within 20 s.
With the bug, the new Raft server stays in the state STARTING, because its stored members lack it, and refuses the snapshot
with which the leader begins each addition. The statement and each repetition end with 08007 after 2 minutes.
--control also erases the directory of the killed coordinator.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

NEW_INDEX = 3
OUTAGE_SECONDS = 8
TIMEOUT_SECONDS = 20


def start_new_coordinator(cluster):
    cluster.start_process(NEW_INDEX)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.open_connection(NEW_INDEX).close()
        time.sleep(0.3)
    return report_inconclusive(f"coordinator {NEW_INDEX} accepted no connection within 60 s")


# A coordinator that is dropped and erased can be added like a new one, and every process already lists its address.
with start_isolated_cluster(2, 4, 4) as cluster:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales AS SELECT 1 AS id")
    connection.execute(f"ALTER SYSTEM DROP COORDINATOR {NEW_INDEX}")
    cluster.kill_process(NEW_INDEX, wipe=True)
    connection.execute("PURGE DELETED ROWS")  # Takes a snapshot, as the log also does after 2,048 entries.
    for row_id in range(50):
        connection.execute(f"INSERT INTO sales VALUES ({row_id})")
    start_new_coordinator(cluster)
    time.sleep(3)

    addition = ThreadPoolExecutor().submit(execute_statement, connection, f"ALTER SYSTEM ADD COORDINATOR {NEW_INDEX}")
    while not any(cluster.get_directory(NEW_INDEX).glob("raft/*/current/raft-meta.conf")) and not addition.done():
        time.sleep(0.001)
    cluster.kill_process(NEW_INDEX, wipe=IS_CONTROL)
    time.sleep(OUTAGE_SECONDS)
    if addition.done() and addition.result() == "committed":
        report_inconclusive("the addition completed before the kill")
    start_new_coordinator(cluster)
    time.sleep(3)
    repetition = ThreadPoolExecutor().submit(execute_statement, cluster.open_connection(), f"ALTER SYSTEM ADD COORDINATOR {NEW_INDEX}")
    wait([repetition], TIMEOUT_SECONDS)
    outcome = repetition.result() if repetition.done() else f"no result within {TIMEOUT_SECONDS} s"
    logs = "".join(path.read_text() for path in cluster.directory.glob("coordinator-*.log"))
    report_result(outcome == "committed",
                  f"expected a committed statement; observed {outcome}; refused snapshots: {logs.count('current state is STARTING')}")
