"""LOAD-5: a COMMIT beside a DROP TABLE does not wait 60 s and then report lost replicas of a healthy cluster.

A transaction moves an order to another customer. While its COMMIT looks up the keys, another session drops
`notes`, a descendant table that the transaction never named. The nodes are paused for three seconds to fix that order.

Expected: the COMMIT ends within 20 s, with success or 40001. --control drops no table.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, pause_processes, report_result, start_cluster


def commit_transaction(connection):
    try:
        connection.execute("COMMIT")
        return "committed"
    except psycopg.errors.SerializationFailure as error:
        return f"40001 {error.diag.message_primary}"


with start_cluster() as cluster, ThreadPoolExecutor() as executor:
    writer, admin, observer = cluster.open_connection(), cluster.open_connection(), cluster.open_connection()
    admin.execute("""
        CREATE TABLE customers (id integer PRIMARY KEY) DISTRIBUTED BY (id);
        CREATE TABLE orders (id integer PRIMARY KEY, customer_id integer) COLOCATE WITH customers (customer_id);
        CREATE TABLE lines (id integer PRIMARY KEY, order_id integer) COLOCATE WITH orders (order_id);
        CREATE TABLE notes (id integer PRIMARY KEY, line_id integer) COLOCATE WITH lines (line_id);
        INSERT INTO customers VALUES (1), (2); INSERT INTO orders VALUES (1, 1), (2, 2);
        INSERT INTO lines VALUES (1, 1); INSERT INTO notes VALUES (1, 1)""")
    writer.execute("BEGIN; UPDATE orders SET customer_id = 2 WHERE id = 1")
    with pause_processes(cluster.list_processes("node")):
        commit = executor.submit(commit_transaction, writer)
        time.sleep(0.5)
        if not IS_CONTROL:
            drop = executor.submit(admin.execute, "DROP TABLE notes")
            while not drop.done() and observer.execute("SELECT 1 FROM pg_tables WHERE tablename = 'notes'").fetchall():
                time.sleep(0.1)
            time.sleep(2)
        time.sleep(1)
    start_time = time.monotonic()
    outcome = commit.result()
    seconds = time.monotonic() - start_time
    if not IS_CONTROL:
        drop.result()
    report_result(seconds < 20, f"after {seconds:.0f} s: {outcome}")
