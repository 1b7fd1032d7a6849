"""SYS-4, SYS-5 (docs/operations.md, "Adding, removing and replacing coordinators"): a failed addition leaves the cluster as it was.

Two small batches commit each second, and the log has a snapshot. A fourth coordinator crashes while ALTER SYSTEM ADD
COORDINATOR sends it that snapshot, and stays down.

Expected: the addition ends, the members' logs grow at their usual rate, and another coordinator can be dropped.
With the bug, the leader never ends the addition while batches commit. It sends the snapshot again without a pause and logs
each attempt, which writes tens of gigabytes a day, and every other change of the members waits.
--control kills the fourth coordinator before the statement, which then fails in the same way.
Needs root and strace.
"""

import contextlib
import itertools
import threading
import time

import psycopg
from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

MEASUREMENT_SECONDS = 10
MAX_BYTES_PER_SECOND = 10_000
DROP_TIMEOUT_SECONDS = 30
MEMBER_INDEXES = [0, 1, 2]
NEW_INDEX = 3


def count_log_bytes(cluster):
    return sum((cluster.directory / f"coordinator-{index}.log").stat().st_size for index in MEMBER_INDEXES)


def insert_rows(connection):
    with contextlib.suppress(psycopg.OperationalError):
        for row_id in itertools.count():
            execute_statement(connection, f"INSERT INTO sales VALUES ({row_id})")
            time.sleep(0.5)


def execute_with_timeout(cluster, sql, timeout_seconds):
    outcomes = []
    thread = threading.Thread(
        target=lambda: outcomes.append(execute_statement(cluster.open_connection(), sql)), daemon=True
    )
    thread.start()
    thread.join(timeout_seconds)
    return outcomes[0] if outcomes else f"no result in {timeout_seconds} s"


def wait_for_connection(cluster, index):
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.open_connection(index)
        time.sleep(0.3)
    return report_inconclusive(f"coordinator {index} accepted no connection within 60 s")


# A coordinator that is dropped and erased can be added like a new one, and every process already lists its address.
with start_isolated_cluster(2, 4, 4) as cluster:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales AS SELECT 1 AS id")
    connection.execute(f"ALTER SYSTEM DROP COORDINATOR {NEW_INDEX}")
    cluster.kill_process(NEW_INDEX, wipe=True)
    connection.execute("PURGE DELETED ROWS")  # Takes a snapshot, as the log also does after 2,048 entries.
    cluster.start_process(NEW_INDEX)
    wait_for_connection(cluster, NEW_INDEX).close()
    threading.Thread(target=insert_rows, args=[cluster.open_connection()], daemon=True).start()
    time.sleep(3)
    if IS_CONTROL:
        cluster.kill_process(NEW_INDEX)
    # The first directory that the started process creates is that of the received snapshot.
    with (
        contextlib.nullcontext()
        if IS_CONTROL
        else cluster.inject_system_calls(NEW_INDEX, "mkdir,mkdirat", "signal=KILL")
    ):
        time.sleep(2)
        if not IS_CONTROL and cluster.processes[NEW_INDEX].poll() is not None:
            report_inconclusive("the new coordinator crashed before the statement")
        outcome = execute_with_timeout(cluster, f"ALTER SYSTEM ADD COORDINATOR {NEW_INDEX}", 30)
    if cluster.processes[NEW_INDEX].poll() is None:
        report_inconclusive(f"the new coordinator did not crash, and the statement ended with {outcome}")

    time.sleep(15)
    first_byte_count = count_log_bytes(cluster)
    time.sleep(MEASUREMENT_SECONDS)
    rate = (count_log_bytes(cluster) - first_byte_count) / MEASUREMENT_SECONDS
    drop_outcome = execute_with_timeout(cluster, "ALTER SYSTEM DROP COORDINATOR 2", DROP_TIMEOUT_SECONDS)
    report_result(
        rate <= MAX_BYTES_PER_SECOND and drop_outcome == "committed",
        f"expected at most {MAX_BYTES_PER_SECOND} bytes of log a second, and a committed DROP COORDINATOR; observed: the addition "
        f"{outcome}, {rate:.0f} bytes a second ({rate * 86_400 / 1e9:.1f} GB a day), the drop {drop_outcome}",
    )
