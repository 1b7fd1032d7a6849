"""STO-4, P1: while two replicas are disputed, neither is trusted, so no exact answer has the damaged one's values.

A stopped node gets a data file with valid checksums and other texts, which a second cluster has written. The nodes
detect the difference and mark the partition as disputed. Loads continue: upserts give 16 orders another customer,
which moves their lines to the other partition.

Expected: each upsert fails or keeps the loaded texts, so no exact answer has a damaged text.
--control leaves the data file as it is.
"""
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

ORDER_COUNT, DISPUTE_TIMEOUT_SECONDS = 16, 200


def load_tables(connection, note):
    """All orders belong to customer 1, and so are in one partition."""
    connection.execute(f"""
        CREATE TABLE customers (id int PRIMARY KEY) DISTRIBUTED BY (id);
        CREATE TABLE orders (id int PRIMARY KEY, customer_id int) COLOCATE WITH customers (customer_id);
        CREATE TABLE lines (order_id int PRIMARY KEY, note text) COLOCATE WITH orders (order_id);
        INSERT INTO customers VALUES (1);
        INSERT INTO orders SELECT id, 1 FROM generate_series(1, {ORDER_COUNT}) id;
        INSERT INTO lines SELECT id, '{note}' FROM generate_series(1, {ORDER_COUNT}) id""")


def find_data_file(cluster):
    """Stops the first node, and returns its only data file."""
    node = cluster.list_processes("node")[0]
    directory, end_time = Path(node["data_directory"], "data"), time.monotonic() + 30
    while not any(directory.glob("*.data")) or any(Path(node["data_directory"], "staged").iterdir()):
        if time.monotonic() > end_time:
            report_inconclusive("the node has not applied and released the batch")
        time.sleep(0.2)
    cluster.kill_process(node)
    (path,) = directory.glob("*.data")
    return path


with start_cluster(2, 2, 1, "--max-heap", 1024) as other_cluster:
    with other_cluster.open_connection() as connection:
        load_tables(connection, "damaged")
    damaged_bytes = find_data_file(other_cluster).read_bytes()

with start_cluster(2, 2, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10s'")
    load_tables(connection, "correct")
    path = find_data_file(cluster)
    if path.stat().st_size != len(damaged_bytes):
        report_inconclusive("the data files of the two clusters differ in size")
    if not IS_CONTROL:
        path.write_bytes(damaged_bytes)
    nodes = cluster.list_processes("node")
    cluster.start_process(nodes[0])
    end_time = time.monotonic() + DISPUTE_TIMEOUT_SECONDS
    while not IS_CONTROL and not all(any(Path(node["data_directory"]).glob("disputed-partition-*")) for node in nodes):
        if time.monotonic() > end_time:
            report_inconclusive("the replicas did not become disputed")
        time.sleep(0.5)
    # Adds customers until the empty partition has one.
    for customer_id in range(2, 100):
        connection.execute(f"INSERT INTO customers VALUES ({customer_id})")
        if connection.execute("SELECT min(row_count) > 0 FROM cohash.partitions").fetchone()[0]:
            break
    outcomes = {execute_statement(connection, f"INSERT INTO orders VALUES ({order_id}, {customer_id}) "
                                  "ON CONFLICT (id) DO UPDATE SET customer_id = excluded.customer_id")
                for order_id in range(1, ORDER_COUNT + 1)}
    try:
        note_counts = dict(connection.execute("SELECT note, count(*) FROM orders o JOIN lines l ON l.order_id = o.id "
                                              f"WHERE customer_id = {customer_id} GROUP BY note").fetchall())
    except psycopg.Error as error:
        note_counts = {error.sqlstate: 0}
    report_result("damaged" not in note_counts, f"upserts: {outcomes}; exact counts of the moved lines' notes: {note_counts}")
