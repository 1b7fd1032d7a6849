"""FAIL-5, P1: after ACCEPT PARTITIONS, primary keys are unique and answers are exact.

A node's directory is copied, and an UPDATE moves every order to another customer. That node's pair is destroyed,
and the copy is put back. The nodes of a second pair start on empty directories, as when their disks are not mounted.
The operator discards and accepts only the partitions of the destroyed pair, and then mounts the disks of the second.

Expected: an exact answer has each order once. A refusal of DISCARD, ACCEPT or the query is also right.
With the bug, the orders that moved from the first pair to the second are counted twice.
Control: the disks of the second pair are always mounted.
"""

import shutil
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

ORDER_COUNT = 2_000

with start_cluster(4, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact")
    connection.execute("SET cohash.deadline = '20s'")
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id)")
    connection.execute(
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint) COLOCATE WITH customers (customer_id)"
    )
    copy_rows(connection, "customers", ((index,) for index in range(100)))
    copy_rows(connection, "orders", ((index, index % 100) for index in range(ORDER_COUNT)))
    cluster.run_command("wait")
    placement = {
        row[0]: sorted(row[1]) for row in connection.execute("SELECT partition_index, node_ids FROM cohash.partitions")
    }
    destroyed_ids = placement[0]
    unmounted_ids = [] if IS_CONTROL else [node_id for node_id in range(4) if node_id not in destroyed_ids]
    indexes = ", ".join(str(index) for index, node_ids in placement.items() if node_ids == destroyed_ids)
    directories = [Path(node["data_directory"]) for node in cluster.list_processes("node")]
    copy_directory = cluster.directory.parent / "node-copy"

    cluster.kill_process(cluster.list_processes("node")[destroyed_ids[0]])
    shutil.copytree(directories[destroyed_ids[0]], copy_directory)
    cluster.run_command("start")
    connection.execute("UPDATE orders SET customer_id = (customer_id + 1) % 100")
    cluster.run_command("wait")
    time.sleep(3)

    for node_id in destroyed_ids + unmounted_ids:
        cluster.kill_process(cluster.list_processes("node")[node_id], wipe=node_id in destroyed_ids)
    shutil.copytree(copy_directory, directories[destroyed_ids[0]])
    for node_id in unmounted_ids:
        directories[node_id].rename(directories[node_id].with_suffix(".unmounted"))
    cluster.run_command("start")
    time.sleep(3)
    try:
        connection.execute(f"DISCARD LOST PARTITIONS {indexes}")
        connection.execute(f"ACCEPT PARTITIONS {indexes}")
    except psycopg.Error as error:
        report_result(not IS_CONTROL, f"refused with {error.sqlstate}: {error}")

    for node_id in unmounted_ids:
        cluster.kill_process(cluster.list_processes("node")[node_id], wipe=True)
        directories[node_id].with_suffix(".unmounted").rename(directories[node_id])
    cluster.run_command("start")
    cluster.run_command("wait")
    try:
        order_ids = [row[0] for row in connection.execute("SELECT order_id FROM orders")]
    except psycopg.Error as error:
        report_result(
            not IS_CONTROL and error.sqlstate == "53000", f"the exact query failed with {error.sqlstate}: {error}"
        )
report_result(
    len(order_ids) == len(set(order_ids)),
    f"{ORDER_COUNT} orders were loaded; the exact answer has {len(order_ids)} rows with {len(set(order_ids))} distinct primary keys",
)
