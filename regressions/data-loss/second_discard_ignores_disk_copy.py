"""FAIL-5: DISCARD LOST PARTITIONS keeps the content of a restored disk copy, and empties a partition "only if there is none".

A node's disk is copied with 1,000 rows, and one more batch is loaded. Both nodes are destroyed, the copy is put back,
and the partition is discarded and accepted, which keeps the 1,000 rows. Later both nodes are destroyed again, and the
operator repeats the procedure with the same copy.

Expected: the 1,000 rows of the copy stay again.
With the bug, the second discard empties the partition, and the node deletes the restored rows.
--control takes a new copy after the first discard.
"""

import shutil
import time

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ROW_COUNT = 1_000


def copy_disk(cluster, copy_directory):
    node = cluster.list_processes("node")[0]
    cluster.kill_process(node)
    shutil.rmtree(copy_directory, ignore_errors=True)
    shutil.copytree(node["data_directory"], copy_directory)
    cluster.run_command("start")


def recover_from_copy(cluster, connection, copy_directory):
    """Loads a batch, destroys both nodes, and returns the row count after the documented recovery."""
    connection.execute("INSERT INTO sales VALUES (0)")
    cluster.run_command("wait")
    time.sleep(3)
    nodes = cluster.list_processes("node")
    for node in nodes:
        cluster.kill_process(node, wipe=True)
    shutil.copytree(copy_directory, nodes[0]["data_directory"])
    cluster.run_command("start")
    time.sleep(3)
    connection.execute("DISCARD LOST PARTITIONS 0")
    connection.execute("ACCEPT PARTITIONS 0")
    cluster.run_command("wait")
    return len(connection.execute("SELECT sale_id FROM sales").fetchall())


with start_cluster(2, 1) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("SET cohash.answer_mode = exact")
    connection.execute("CREATE TABLE sales (sale_id integer) DISTRIBUTED BY (sale_id)")
    connection.execute(f"INSERT INTO sales SELECT * FROM generate_series(1, {ROW_COUNT})")
    cluster.run_command("wait")
    copy_directory = cluster.directory.parent / "node-copy"
    copy_disk(cluster, copy_directory)
    if (row_count := recover_from_copy(cluster, connection, copy_directory)) != ROW_COUNT:
        report_inconclusive(f"the first discard kept {row_count} rows")
    if IS_CONTROL:
        copy_disk(cluster, copy_directory)
    row_count = recover_from_copy(cluster, connection, copy_directory)
report_result(row_count == ROW_COUNT, f"expected {ROW_COUNT} rows after the second discard, got {row_count}")
