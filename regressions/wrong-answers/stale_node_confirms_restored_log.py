"""P1, P4, FAIL-8: a restored log is never exact, also if nodes were added after its backup.

Node 0 of two fails, so the operator adds a node to load again, and 200 rows are acknowledged. After a power loss the
coordinator starts from a copy of its directory that precedes the failure. Node 0 starts before the other nodes.

Expected: no exact answer omits the acknowledged rows.
With the bug, node 0 alone confirms the log, since that log has only two nodes and both should have seen every batch.
--control keeps node 0 running during the load.
"""

import shutil
import time

import psycopg
from harness import IS_CONTROL, fetch_records, pause_processes, report_result, start_cluster

OBSERVATION_SECONDS = 25


def fetch_answer(cluster):
    try:
        with cluster.open_connection() as connection:
            record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
            return record["_answer"], record["count"]
    except psycopg.Error as error:
        return error.sqlstate, None


with start_cluster(2, 8, 1) as cluster:
    coordinator, first_node = cluster.list_processes("coordinator")[0], cluster.list_processes("node")[0]
    backup_directory = coordinator["data_directory"] + ".old"
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        cluster.run_command("wait")
        with pause_processes([coordinator]):
            shutil.copytree(coordinator["data_directory"], backup_directory)
        if not IS_CONTROL:
            cluster.kill_process(first_node)
        cluster.run_command("add-nodes", 1)
        connection.execute("INSERT INTO sales SELECT id FROM generate_series(1, 200) id")
    cluster.kill_process(coordinator, wipe=True)
    for node in cluster.list_processes("node")[0 if IS_CONTROL else 1:]:
        cluster.kill_process(node)
    shutil.move(backup_directory, coordinator["data_directory"])
    cluster.start_process(coordinator, first_node)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while (answer := fetch_answer(cluster))[0] != "exact" and time.monotonic() < deadline:
        time.sleep(0.5)
    report_result(answer[0] != "exact" or answer[1] == 200, f"200 rows were acknowledged; the answer is {answer}")
