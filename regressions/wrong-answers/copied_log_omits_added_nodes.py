"""P1, P4, FAIL-8: a restored log is never exact, also if only added nodes saw the later batches.

Both nodes fail, two are added, and 200 rows are acknowledged. The coordinator then starts from a copy of its directory
that precedes the failure, with only the two original nodes.

Expected: no exact answer omits the acknowledged rows. The first insertion may end with 08007, since no original node knows
of the added ones. The original nodes then run until the cluster is replicated, and fail again before the rows are inserted anew.
With the bug, every node of the log confirms it, since none of them has seen a later version.
--control keeps the original nodes running during the load.
"""

import contextlib
import shutil
import time

import psycopg
from harness import IS_CONTROL, Cluster, fetch_records, pause_processes, report_inconclusive, report_result, start_cluster

STARTUP_TIMEOUT_SECONDS = 120
OBSERVATION_SECONDS = 8
INSERT = "INSERT INTO sales SELECT id FROM generate_series(1, 200) id"


def wait_for_nodes(cluster):
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error), cluster.open_connection() as connection:
            if all(record["reachable"] for record in fetch_records(connection, "SELECT * FROM cohash.nodes")):
                return
        time.sleep(0.5)
    report_inconclusive(f"the nodes were not reachable within {STARTUP_TIMEOUT_SECONDS} s")


def fetch_answer(cluster):
    try:
        with cluster.open_connection() as connection:
            record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
            return record["_answer"], record["count"]
    except psycopg.Error as error:
        return error.sqlstate, None


def insert_after_membership_change(cluster: Cluster, connection: psycopg.Connection) -> None:
    cluster.start_process(*cluster.list_processes("node")[:2])
    cluster.run_command("wait")
    connection.execute("TRUNCATE sales")
    for node in cluster.list_processes("node")[:2]:
        cluster.kill_process(node)
    connection.execute(INSERT)


with start_cluster(2, 8, 1) as cluster:
    coordinator, original_nodes = cluster.list_processes("coordinator")[0], cluster.list_processes("node")
    backup_directory = coordinator["data_directory"] + ".old"
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        with pause_processes([coordinator]):
            shutil.copytree(coordinator["data_directory"], backup_directory)
        if not IS_CONTROL:
            for node in original_nodes:
                cluster.kill_process(node)
        cluster.run_command("add-nodes", 2)
        try:
            connection.execute(INSERT)
        except psycopg.errors.TransactionResolutionUnknown as error:
            if IS_CONTROL or "ACCEPT METADATA" not in error.diag.message_hint:
                raise
            insert_after_membership_change(cluster, connection)
    cluster.kill_process(coordinator, wipe=True)
    for node in cluster.list_processes("node")[0 if IS_CONTROL else 2 :]:
        cluster.kill_process(node)
    shutil.move(backup_directory, coordinator["data_directory"])
    cluster.start_process(coordinator, *original_nodes)
    wait_for_nodes(cluster)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while (answer := fetch_answer(cluster))[0] != "exact" and time.monotonic() < deadline:
        time.sleep(0.5)
    report_result(answer[0] != "exact" or answer[1] == 200, f"200 rows were acknowledged; the answer is {answer}")
