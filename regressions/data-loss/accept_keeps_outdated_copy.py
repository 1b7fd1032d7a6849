"""FAIL-5, P4: of two rows with one key after a discard, "the row of the newest content stays".

One pair of nodes is destroyed, discarded and accepted; its partitions are healthy from then on. Later a node of the
other pair is copied, and an UPDATE moves every order to another customer. That pair is destroyed, the copy is put
back, and the coordinator crashes during DISCARD LOST PARTITIONS, after the discard has committed. The operator
restarts it and runs ACCEPT PARTITIONS, which then removes the duplicate keys.

Expected: the updated orders in the healthy partitions, which never lost a copy, stay as they are.
With the bug, ACCEPT deletes many of them, and keeps the outdated copies of the discarded partitions.
Control: the coordinator does not crash.
"""

import concurrent.futures
import shutil
import time

from harness import IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster

CUSTOMER_COUNT = 1_000
ORDER_COUNT = 50_000


def list_pairs(connection):
    return sorted({tuple(sorted(row[0])) for row in connection.execute("SELECT node_ids FROM cohash.partitions")})


def list_partitions(connection, state):
    sql = "SELECT partition_index FROM cohash.lost_partitions WHERE state = %s"
    return ", ".join(str(row[0]) for row in connection.execute(sql, [state]))


def destroy_pair(cluster, connection, node_ids, copy_directory=None):
    """Returns the indexes of the lost partitions. The first node gets `copy_directory`, if any."""
    nodes = [cluster.list_processes("node")[node_id] for node_id in node_ids]
    for node in nodes:
        cluster.kill_process(node, wipe=True)
    if copy_directory:
        shutil.copytree(copy_directory, nodes[0]["data_directory"])
    cluster.run_command("start")
    time.sleep(3)
    return list_partitions(connection, "unavailable") or report_inconclusive("no partition was lost")


def fetch_orders(connection):
    rows = connection.execute("SELECT order_id, status FROM orders")
    return [row[:2] for row in rows if row[0] is not None]


def discard_partitions(cluster, indexes):
    with cluster.open_connection() as connection:
        connection.execute(f"DISCARD LOST PARTITIONS {indexes}")


with start_cluster(4, 8) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
    connection = cluster.open_connection()
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id)")
    connection.execute(
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, status text) COLOCATE WITH customers (customer_id)"
    )
    customers = [(index,) for index in range(CUSTOMER_COUNT)]
    copy_rows(connection, "customers", customers)
    cluster.run_command("wait")
    time.sleep(2)
    second_pair, first_pair = list_pairs(connection)
    indexes = destroy_pair(cluster, connection, first_pair)
    connection.execute(f"DISCARD LOST PARTITIONS {indexes}")
    with connection.cursor().copy("COPY customers FROM STDIN (ON_CONFLICT nothing)") as copy:
        for customer in customers:
            copy.write_row(customer)
    connection.execute(f"ACCEPT PARTITIONS {indexes}")

    copy_rows(connection, "orders", ((index, index % CUSTOMER_COUNT, "old") for index in range(ORDER_COUNT)))
    cluster.run_command("wait")
    node = cluster.list_processes("node")[second_pair[0]]
    copy_directory = cluster.directory.parent / "node-copy"
    cluster.kill_process(node)
    shutil.copytree(node["data_directory"], copy_directory)
    cluster.run_command("start")
    connection.execute(f"UPDATE orders SET customer_id = (customer_id + 1) % {CUSTOMER_COUNT}, status = 'new'")
    cluster.run_command("wait")
    time.sleep(3)
    indexes = destroy_pair(cluster, connection, second_pair, copy_directory)
    surviving_orders = set(fetch_orders(connection))

    discard = executor.submit(discard_partitions, cluster, indexes)
    if not IS_CONTROL:
        while not discard.done() and not list_partitions(connection, "incomplete"):
            time.sleep(0.005)
        cluster.kill_process(cluster.list_processes("coordinator")[0])
    discard.exception()
    cluster.run_command("start")
    cluster.run_command("wait")
    connection = cluster.open_connection()
    connection.execute("SET cohash.deadline = '30s'")
    orders = fetch_orders(connection)
    if not IS_CONTROL and len(dict(orders)) == len(orders):
        report_inconclusive("the duplicates were removed before the crash")
    connection.execute(f"ACCEPT PARTITIONS {indexes}")
    connection.execute("SET cohash.answer_mode = exact")
    lost_orders = surviving_orders - set(fetch_orders(connection))
report_result(
    not lost_orders,
    f"{len(surviving_orders)} updated orders were in healthy partitions; after ACCEPT, {len(lost_orders)} of them have lost the update",
)
