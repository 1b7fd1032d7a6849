"""P1, P4, FAIL-8: a node with an empty disk is no evidence that a coordinator's log is current.

Two nodes acknowledge 200 rows. The coordinator then starts from a copy of its directory that
precedes them, node 0 starts with an empty directory, and node 1 is down.

Expected: no exact answer omits the acknowledged rows.
With the bug, node 0 takes its version from the restored log and then confirms that log with it.
--control keeps node 0's directory.
"""
import shutil
import time

import psycopg
from harness import IS_CONTROL, fetch_records, pause_processes, report_inconclusive, report_result, start_cluster

STARTUP_TIMEOUT_SECONDS = 120
OBSERVATION_SECONDS = 20


def wait_for_coordinator(cluster):
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            cluster.open_connection().close()
            return
        except psycopg.OperationalError:
            time.sleep(0.5)
    report_inconclusive(f"the coordinator accepted no connection within {STARTUP_TIMEOUT_SECONDS} s")


def fetch_answer(cluster):
    try:
        with cluster.open_connection() as connection:
            record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
            return record["_answer"], record["count"]
    except psycopg.Error as error:
        return error.sqlstate, None


with start_cluster(2, 8, 1) as cluster:
    coordinator, nodes = cluster.list_processes("coordinator")[0], cluster.list_processes("node")
    backup_directory = coordinator["data_directory"] + ".old"
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        with pause_processes([coordinator]):
            shutil.copytree(coordinator["data_directory"], backup_directory)
        connection.execute("INSERT INTO sales SELECT id FROM generate_series(1, 200) id")
    cluster.kill_process(coordinator, wipe=True)
    cluster.kill_process(nodes[0], wipe=not IS_CONTROL)
    cluster.kill_process(nodes[1])
    shutil.move(backup_directory, coordinator["data_directory"])
    cluster.start_process(coordinator, nodes[0])
    wait_for_coordinator(cluster)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while (answer := fetch_answer(cluster))[0] != "exact" and time.monotonic() < deadline:
        time.sleep(0.5)
    report_result(answer[0] != "exact" or answer[1] == 200, f"200 rows were acknowledged; the answer is {answer}")
