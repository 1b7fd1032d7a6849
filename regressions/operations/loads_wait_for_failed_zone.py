"""Loads stall when a zone stops responding while a batch is in flight.

Promise (docs/guarantees.md, "Further promises under faults"): while one of three zones is down, loads continue; from 5 s
after the failure, no load fails or waits for the zone. The independent check allows such a load 15 s.

Trigger: four sessions insert small batches into a cluster of 36 nodes in three zones. All processes of the third zone are then
paused for 40 s, so that requests to them time out, as they do when a zone is cut off.

Expected: an INSERT that starts 5 s after the failure is acknowledged within 15 s.
--control pauses no process.
"""

import concurrent.futures
import threading
import time

from harness import IS_CONTROL, execute_statement, pause_processes, report_inconclusive, report_result, start_cluster

FAILOVER_SECONDS = 5
MAX_LOAD_SECONDS = 15
OUTAGE_SECONDS = 40
INSERT = "INSERT INTO sales SELECT id FROM generate_series(1, 4000) id"
stop_event = threading.Event()


def run_insert(connection):
    """Returns "committed" or the SQLSTATE, and the duration in seconds."""
    start_time = time.monotonic()
    return execute_statement(connection, INSERT), round(time.monotonic() - start_time, 1)


def repeat_inserts(connection):
    while not stop_event.is_set():
        run_insert(connection)


with (
    start_cluster(36, 1200, 3, "--zones", 3, "--max-heap", 256) as cluster,
    concurrent.futures.ThreadPoolExecutor() as executor,
):
    failed_zone = cluster.list_processes("coordinator")[2]["zone"]
    failed_processes = [process for process in cluster.list_processes() if process["zone"] == failed_zone]
    connection = cluster.open_connection(0)
    connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
    results_before = [run_insert(connection) for _ in range(10)]
    if any(outcome != "committed" for outcome, _ in results_before) or results_before[-1][1] > FAILOVER_SECONDS:
        report_inconclusive(f"loads failed or were slow before the fault: {results_before}")
    try:
        for coordinator_index in (0, 1, 0, 1):
            executor.submit(repeat_inserts, cluster.open_connection(coordinator_index))
        time.sleep(5)
        with pause_processes([] if IS_CONTROL else failed_processes):
            time.sleep(FAILOVER_SECONDS)
            future = executor.submit(run_insert, connection)
            is_done_in_outage = bool(concurrent.futures.wait([future], OUTAGE_SECONDS - FAILOVER_SECONDS).done)
    finally:
        stop_event.set()
    outcome, duration_seconds = future.result()
report_result(
    outcome == "committed" and duration_seconds < MAX_LOAD_SECONDS,
    f"expected: committed within {MAX_LOAD_SECONDS} s; observed: {outcome} after {duration_seconds} s, "
    f"{'before' if is_done_in_outage else 'only after'} the zone returned; before the fault it took {results_before[-1][1]} s",
)
