"""P1, P4: an exact answer omits an acknowledged batch that an intact and paused coordinator has.

After a restart of most processes, the cluster waits for an absent node, but not for an absent coordinator.

Trigger: two of three coordinators and both nodes start from copies that precede a batch, while the third coordinator is paused.

Expected: each answer is approximate, an error, or exact with 200 rows.
--control keeps the third coordinator running.
"""
import contextlib
import shutil
import time

import psycopg
from harness import IS_CONTROL, fetch_records, pause_processes, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

STARTUP_TIMEOUT_SECONDS, OBSERVATION_SECONDS, ACKNOWLEDGED_ROW_COUNT = 90, 20, 200


def execute_statement(sql):
    """Retries until the coordinator accepts a connection."""
    end_time = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while True:
        try:
            with cluster.open_connection() as connection:
                return fetch_records(connection, sql) if sql.startswith("SELECT") else connection.execute(sql)
        except psycopg.Error as error:
            if error.sqlstate not in (None, "57P03") or time.monotonic() > end_time:
                raise
            time.sleep(0.5)


def copy_directories(indexes):
    with pause_processes([{"pid": cluster.processes[index].pid} for index in indexes]):
        for index in indexes:
            shutil.copytree(cluster.get_directory(index), cluster.directory / f"copy-{index}")


def restart_from_copies(indexes):
    for index in indexes:
        cluster.kill_process(index, wipe=True)
        shutil.move(cluster.directory / f"copy-{index}", cluster.get_directory(index))
    for index in indexes:
        cluster.start_process(index)


def collect_answers():
    """Returns the labels and counts of OBSERVATION_SECONDS, from when both restored nodes are reachable."""
    end_time = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while len(execute_statement("SELECT node_id FROM cohash.nodes WHERE reachable")) < 2:
        if time.monotonic() > end_time:
            report_inconclusive(f"the restored nodes were unreachable for {STARTUP_TIMEOUT_SECONDS} s")
        time.sleep(0.5)
    answers, end_time = set(), time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < end_time:
        with contextlib.suppress(psycopg.Error):
            record = execute_statement("SELECT count(*) FROM sales")[0]
            answers.add((record["_answer"], record["count"]))
        time.sleep(0.3)
    return answers


with start_isolated_cluster(2, 4, 3) as cluster:
    restored_processes, informed_coordinator = cluster.coordinators[:2] + cluster.nodes, cluster.coordinators[2]
    execute_statement("CREATE TABLE sales AS SELECT id FROM generate_series(1, 100) id")
    cluster.wait_until_healthy()
    copy_directories(restored_processes)
    execute_statement(f"INSERT INTO sales SELECT id FROM generate_series(101, {ACKNOWLEDGED_ROW_COUNT}) id")
    cluster.wait_until_healthy()
    with cluster.pause_process(informed_coordinator) if not IS_CONTROL else contextlib.nullcontext():
        restart_from_copies(restored_processes)
        answers = collect_answers()
    report_result(all(label != "exact" or count == ACKNOWLEDGED_ROW_COUNT for label, count in answers),
                  f"expected: no exact count other than {ACKNOWLEDGED_ROW_COUNT}; observed: {sorted(answers, key=str)}")
