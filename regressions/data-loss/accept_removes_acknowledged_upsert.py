"""P4, FAIL-5: an acknowledged upsert is never lost; loads "work" while partitions are incomplete.

A node is copied, and an UPDATE moves every order to another customer. The node's pair is destroyed, the copy is put
back, and the coordinator crashes during DISCARD LOST PARTITIONS, after the discard has committed. It is restarted.
An upsert that moves every order again is acknowledged, and the operator runs ACCEPT PARTITIONS.

Expected: every order exists once and has the upserted status, or the upsert is refused.
With the bug, the upsert replaces only one of the two rows with a key, and ACCEPT keeps the other, or both.
Control: the coordinator does not crash.
"""

import concurrent.futures
import shutil
import time

import psycopg
from harness import IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster

CUSTOMER_COUNT = 1_000
ORDER_COUNT = 30_000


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
    pair = list_pairs(connection)[0]
    copy_rows(connection, "orders", ((index, index % CUSTOMER_COUNT, "old") for index in range(ORDER_COUNT)))
    cluster.run_command("wait")
    node = cluster.list_processes("node")[pair[0]]
    copy_directory = cluster.directory.parent / "node-copy"
    cluster.kill_process(node)
    shutil.copytree(node["data_directory"], copy_directory)
    cluster.run_command("start")
    connection.execute(f"UPDATE orders SET customer_id = (customer_id + 1) % {CUSTOMER_COUNT}, status = 'new'")
    cluster.run_command("wait")
    time.sleep(3)
    indexes = destroy_pair(cluster, connection, pair, copy_directory)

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
    try:
        with connection.cursor().copy("COPY orders FROM STDIN (ON_CONFLICT update)") as copy:
            for index in range(ORDER_COUNT):
                copy.write_row((index, (index + 2) % CUSTOMER_COUNT, "confirmed"))
    except psycopg.Error as error:
        report_result(not IS_CONTROL, f"the upsert failed with {error.sqlstate}: {error}")
    connection.execute(f"ACCEPT PARTITIONS {indexes}")
    connection.execute("SET cohash.answer_mode = exact")
    orders = fetch_orders(connection)
confirmed_ids = {order_id for order_id, status in orders if status == "confirmed"}
report_result(
    len(orders) == len(confirmed_ids) == ORDER_COUNT,
    f"the upsert of {ORDER_COUNT} orders was acknowledged; after ACCEPT, {ORDER_COUNT - len(confirmed_ids)} have lost it, "
    f"and {len(orders) - len(dict(orders))} primary keys repeat in the exact answer",
)
