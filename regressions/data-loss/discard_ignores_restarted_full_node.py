"""FAIL-5, P4: DISCARD LOST PARTITIONS fails with 55000 if a node has a partition's content and another its next batch.

The two nodes of a pair hold the same partitions, so their disks fill together (here, a file size limit of 0 bytes).
One more batch is acknowledged, on substitutes. Both nodes are restarted while their disks are still full.
`cohash.lost_partitions` lists their partitions, and the operator runs DISCARD LOST PARTITIONS. No disk has lost a byte.

Expected: 55000, and all 2,000 rows once there is space again.
With the bug, the statement succeeds, and gives up the acknowledged batch that the substitutes hold.
--control does not restart the nodes.
"""

import resource
import time

import psycopg
from harness import IS_CONTROL, pause_processes, report_inconclusive, report_result, start_cluster

ROW_COUNT = 2_000


def limit_file_size(cluster, node_ids, byte_count):
    for node_id in node_ids:
        process_id = cluster.list_processes("node")[node_id]["pid"]
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))


def wait_for_nodes(connection):
    for _ in range(120):
        if connection.execute("SELECT bool_and(reachable) FROM cohash.nodes").fetchone()[0]:
            return
        time.sleep(0.5)
    report_inconclusive("the nodes did not become reachable within 60 s")


with start_cluster(4, 4) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE sales (sale_id integer) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales SELECT * FROM generate_series(1, 1000)")
    cluster.run_command("wait")
    time.sleep(2)
    node_ids = connection.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]
    limit_file_size(cluster, node_ids, 0)
    connection.execute(f"INSERT INTO sales SELECT * FROM generate_series(1001, {ROW_COUNT})")
    if not IS_CONTROL:
        nodes = [cluster.list_processes("node")[node_id] for node_id in node_ids]
        for node in nodes:
            cluster.kill_process(node)
        # The new processes get no assignment before their limit is set.
        with pause_processes(cluster.list_processes("coordinator")):
            cluster.start_process(*nodes)
            time.sleep(5)
            limit_file_size(cluster, node_ids, 0)
        wait_for_nodes(connection)
    time.sleep(5)
    indexes = ", ".join(str(row[0]) for row in connection.execute("SELECT partition_index FROM cohash.lost_partitions"))
    if not indexes:
        report_inconclusive("no partition is unavailable")
    try:
        connection.execute(f"DISCARD LOST PARTITIONS {indexes}")
        outcome = "succeeded"
    except psycopg.Error as error:
        outcome = f"failed with {error.sqlstate} ({error.diag.message_primary})"
    limit_file_size(cluster, node_ids, resource.RLIM_INFINITY)
    cluster.run_command("wait")
    if connection.execute("SELECT count(*) FROM cohash.lost_partitions").fetchone()[0]:
        connection.execute(f"ACCEPT PARTITIONS {indexes}")
    connection.execute("SET cohash.answer_mode = exact")
    row_count = len(connection.execute("SELECT sale_id FROM sales").fetchall())
report_result(row_count == ROW_COUNT, f"DISCARD {outcome}; expected {ROW_COUNT} rows, got {row_count}")
