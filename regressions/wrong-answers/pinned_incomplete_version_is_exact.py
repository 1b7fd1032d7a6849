"""P1, FAIL-5: a load version that was `incomplete` gives no exact answer, also when it is pinned after ACCEPT PARTITIONS.

An UPDATE moves every order to another customer. One pair of nodes is destroyed, and an earlier copy of one disk is put
back. The operator discards the lost partitions, reloads the orders and accepts the partitions. A client then pins each
version from the discard on, as it would to repeat an answer whose `_load_version` it has recorded.

Expected: each answer is refused or approximate, or has all orders and agrees with itself.
With the bug, the versions before the reload are labeled exact. One lacks the discarded orders. Another repeats primary
keys, so count(DISTINCT order_id), which the planner derives from the key, differs from the number of distinct keys.
--control runs the pinned queries before ACCEPT PARTITIONS.
"""

import shutil
import time

import psycopg
from harness import IS_CONTROL, copy_rows, fetch_records, report_inconclusive, report_result, start_cluster

CUSTOMER_COUNT = 200
ORDER_COUNT = 2_000
COUNT_SQL = "SELECT count(DISTINCT order_id) AS key_count, count(DISTINCT order_id + 0) AS value_count FROM orders"


def fetch_load_version(connection):
    return fetch_records(connection, "SELECT * FROM cohash.cluster")[0]["load_version"]


with start_cluster(4, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id)")
    connection.execute(
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint) COLOCATE WITH customers (customer_id)"
    )
    copy_rows(connection, "customers", ((index,) for index in range(CUSTOMER_COUNT)))
    copy_rows(connection, "orders", ((index, index % CUSTOMER_COUNT) for index in range(ORDER_COUNT)))
    cluster.run_command("wait")
    node_ids = connection.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]
    node = cluster.list_processes("node")[node_ids[0]]
    copy_directory = cluster.directory.parent / "node-copy"
    cluster.kill_process(node)
    shutil.copytree(node["data_directory"], copy_directory)
    cluster.run_command("start")
    connection.execute(f"UPDATE orders SET customer_id = (customer_id + 1) % {CUSTOMER_COUNT}")
    cluster.run_command("wait")
    time.sleep(3)
    for node_id in node_ids:
        cluster.kill_process(cluster.list_processes("node")[node_id], wipe=True)
    shutil.copytree(copy_directory, node["data_directory"])
    cluster.run_command("start")
    time.sleep(3)
    indexes = ", ".join(str(row[0]) for row in connection.execute("SELECT partition_index FROM cohash.lost_partitions"))
    if not indexes:
        report_inconclusive("no partition was lost")

    discard_version = fetch_load_version(connection) + 1
    connection.execute(f"DISCARD LOST PARTITIONS {indexes}")
    with connection.cursor().copy("COPY orders FROM STDIN (ON_CONFLICT nothing)") as copy:
        for index in range(ORDER_COUNT):
            copy.write_row((index, (index + 1) % CUSTOMER_COUNT))
    if not IS_CONTROL:
        connection.execute(f"ACCEPT PARTITIONS {indexes}")

    wrong_answers = []
    for load_version in range(discard_version, fetch_load_version(connection) + 1):
        try:
            connection.execute(f"SET cohash.load_version = {load_version}")
            record = fetch_records(connection, COUNT_SQL)[0]
        except psycopg.Error as error:
            print(f"version {load_version}: {error.sqlstate}")
            continue
        answer = f"version {load_version}: {record['_answer']}, {record['key_count']} keys, {record['value_count']} distinct values"
        print(answer)
        if record["_answer"] == "exact" and {record["key_count"], record["value_count"]} != {ORDER_COUNT}:
            wrong_answers.append(answer)
report_result(not wrong_answers, f"expected {ORDER_COUNT} orders in each exact answer; wrong answers: {wrong_answers}")
