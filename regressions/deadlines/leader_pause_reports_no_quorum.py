"""FAIL-6: with a minority of the coordinators paused, the others stay exact.

Clients load small batches without a break, so the Raft leader nearly always has an entry in flight. Each coordinator
is paused in turn, and the two others are queried at once, under a deadline of 1.5 s.

Expected: every answer is exact.
With the bug, a read waits for the election, which takes longer than its third of the deadline, and the answer is
approximate with the reason `no quorum`.
Control: the loads end before the pause.
"""

import contextlib
import threading
import time

import psycopg
from harness import IS_CONTROL, pause_processes, report_result, start_cluster

LOADER_COUNT = 4


def load_batches(cluster, coordinator_index, is_stopped):
    with contextlib.suppress(psycopg.Error), cluster.open_connection(coordinator_index) as connection:
        while not is_stopped.is_set():
            connection.execute("INSERT INTO sales VALUES (1, 1)")


def run_trial(cluster, paused_index):
    """Returns the notices of the answers that lack a quorum."""
    is_stopped, notices = threading.Event(), []
    loaders = [
        threading.Thread(target=load_batches, args=(cluster, paused_index, is_stopped)) for _ in range(LOADER_COUNT)
    ]
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(cluster.open_connection(index)) for index in range(3) if index != paused_index]
        for reader in readers:
            reader.execute("SET cohash.deadline = '30s'; SELECT count(*) FROM sales WHERE amount = 1")
            reader.execute("SET cohash.deadline = '1500ms'")
            reader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for loader in loaders:
            loader.start()
        time.sleep(0.7)
        is_stopped.set()
        if IS_CONTROL:
            for loader in loaders:
                loader.join()
            time.sleep(1.5)
        with pause_processes([cluster.list_processes("coordinator")[paused_index]]):
            for reader in readers:
                with contextlib.suppress(psycopg.errors.InsufficientResources):
                    reader.execute("SELECT count(*) FROM sales WHERE amount = 1")
    for loader in loaders:
        loader.join()
    return [notice for notice in notices if "no quorum" in notice]


with start_cluster(2, 4, 3) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer, amount integer) DISTRIBUTED BY (id)")
    for trial_index in range(3 if IS_CONTROL else 45):
        failures = run_trial(cluster, trial_index % 3)
        if failures:
            break
report_result(not failures, f"after {trial_index + 1} pauses: {failures[:1]}")
