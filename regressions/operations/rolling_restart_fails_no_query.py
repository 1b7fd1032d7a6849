"""P3, P4: restarting the processes one at a time fails no query, since each partition always has a current replica.

Each process gets SIGTERM and starts again, and the next one follows as soon as `cluster wait` returns and every coordinator
reports a quorum. Meanwhile a client on each coordinator repeats an exact count. Expected: every count is right, and the only errors are the lost connections
of the coordinator that is restarting. --control restarts nothing.
"""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import EXITED_STATES, IS_CONTROL, Cluster, report_result, start_cluster, wait_for_thread_states

OPTIONS = "-c cohash.deadline=120s -c cohash.answer_mode=exact"
ROW_COUNT = 1000
COORDINATOR_COUNT = 3
stop_event = threading.Event()
restarting_ids: set[str] = set()
counts: list[int] = []
errors: list[str] = []


def repeat_query(cluster: Cluster, coordinator_index: int) -> None:
    process_id = cluster.list_processes("coordinator")[coordinator_index]["id"]
    while not stop_event.wait(0.1):
        was_restarting = process_id in restarting_ids
        try:
            with cluster.open_connection(coordinator_index, options=OPTIONS, connect_timeout=120) as connection:
                while not stop_event.wait(0.02):
                    was_restarting = process_id in restarting_ids
                    counts.append(connection.execute("SELECT count(*) FROM sales WHERE id % 7 < 7").fetchone()[0])
        except psycopg.Error as error:
            if error.sqlstate not in (None, "57P01") or not (was_restarting or process_id in restarting_ids):
                errors.append(f"{error.sqlstate} on {process_id} while {restarting_ids} restarted: {str(error)[:100]}")


def wait_for_quorum(cluster: Cluster, coordinator_index: int) -> None:
    end_time = time.monotonic() + 120
    while time.monotonic() < end_time:
        with contextlib.suppress(psycopg.Error), cluster.open_connection(coordinator_index) as connection:
            if connection.execute("SELECT quorum_available FROM cohash.cluster").fetchone()[0]:
                return
        time.sleep(0.1)
    raise TimeoutError(f"coordinator {coordinator_index} reported no quorum")


with start_cluster(2, 4, COORDINATOR_COUNT, "--max-heap", 1024) as cluster, ThreadPoolExecutor() as executor:
    with cluster.open_connection(options=OPTIONS) as writer:
        writer.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        writer.execute(f"INSERT INTO sales SELECT * FROM generate_series(1, {ROW_COUNT})")
    clients = [executor.submit(repeat_query, cluster, index) for index in range(COORDINATOR_COUNT)]
    try:
        for process in cluster.list_processes():
            restarting_ids.add(process["id"])
            if not IS_CONTROL:
                os.kill(process["pid"], signal.SIGTERM)
                wait_for_thread_states(process["pid"], EXITED_STATES)
                cluster.start_process(process)
            cluster.run_command("wait")
            for index in range(COORDINATOR_COUNT):
                wait_for_quorum(cluster, index)
            restarting_ids.clear()
    finally:
        stop_event.set()
    for client in clients:
        client.result()
report_result(
    set(counts) == {ROW_COUNT} and not errors,
    f"{len(counts)} queries returned {set(counts)}; {len(errors)} errors: {sorted(set(errors))}",
)
