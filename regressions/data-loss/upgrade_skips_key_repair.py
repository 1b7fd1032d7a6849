"""FAIL-5, STO-1, P1, P4: partitions that format 2 discarded take loads after the upgrade, and ACCEPT makes their keys unique.

Under the release of format 2, an UPDATE moves every order to another customer. One pair of nodes is destroyed, an
earlier copy of one disk is put back, and its partitions are discarded, so some orders exist twice. The cluster is
upgraded while they are `incomplete`. The operator reloads all orders with an upsert, and runs ACCEPT PARTITIONS.

Expected: the exact answer has each order once, with the upserted status.
With the bug, the upsert replaces only one of two copies, and ACCEPT leaves duplicates or removes the upserted row.
--accepted runs ACCEPT PARTITIONS under format 2 too, so that the second one is the documented upgrade step.
--control upgrades before the discard.
"""

import collections
import os
import shutil
import sys
import time

from harness import COHASH, IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster

PREVIOUS_RELEASE = os.environ.get("COHASH_FORMAT_2")
CUSTOMER_COUNT = 200
ORDER_COUNT = 2_000


def upgrade_cluster(cluster):
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start")


if not PREVIOUS_RELEASE:
    report_inconclusive("COHASH_FORMAT_2 must name the bin/cohash of the release of format 2")

with start_cluster(4, 8, executable=PREVIOUS_RELEASE) as cluster:
    connection = cluster.open_connection()
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id)")
    connection.execute(
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, status text) COLOCATE WITH customers (customer_id)"
    )
    copy_rows(connection, "customers", ((index,) for index in range(CUSTOMER_COUNT)))
    copy_rows(connection, "orders", ((index, index % CUSTOMER_COUNT, "old") for index in range(ORDER_COUNT)))
    cluster.run_command("wait")
    node_ids = connection.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]
    node = cluster.list_processes("node")[node_ids[0]]
    copy_directory = cluster.directory.parent / "node-copy"
    cluster.kill_process(node)
    shutil.copytree(node["data_directory"], copy_directory)
    cluster.run_command("start")
    connection.execute(f"UPDATE orders SET customer_id = (customer_id + 1) % {CUSTOMER_COUNT}, status = 'moved'")
    cluster.run_command("wait")
    time.sleep(3)
    for node_id in node_ids:
        cluster.kill_process(cluster.list_processes("node")[node_id], wipe=True)
    shutil.copytree(copy_directory, node["data_directory"])
    if IS_CONTROL:
        upgrade_cluster(cluster)
    cluster.run_command("start")
    time.sleep(3)
    connection = cluster.open_connection()
    indexes = ", ".join(str(row[0]) for row in connection.execute("SELECT partition_index FROM cohash.lost_partitions"))
    if not indexes:
        report_inconclusive("no partition was lost")
    connection.execute(f"DISCARD LOST PARTITIONS {indexes}")
    if "--accepted" in sys.argv:
        connection.execute(f"ACCEPT PARTITIONS {indexes}")
    cluster.run_command("wait")
    if not IS_CONTROL:
        upgrade_cluster(cluster)

    connection = cluster.open_connection()
    connection.execute("SET cohash.deadline = '30s'")
    with connection.cursor().copy("COPY orders FROM STDIN (ON_CONFLICT update)") as copy:
        for index in range(ORDER_COUNT):
            copy.write_row((index, (index + 2) % CUSTOMER_COUNT, "reloaded"))
    connection.execute(f"ACCEPT PARTITIONS {indexes}")
    connection.execute("SET cohash.answer_mode = exact")
    orders = connection.execute("SELECT order_id, status FROM orders").fetchall()
status_counts = dict(collections.Counter(status for _, status in orders))
report_result(
    sorted(orders) == [(index, "reloaded") for index in range(ORDER_COUNT)],
    f"expected {ORDER_COUNT} reloaded orders; the exact answer has {len(orders)} rows for {len(dict(orders))} keys: {status_counts}",
)
