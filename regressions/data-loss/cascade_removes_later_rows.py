"""P4, SQL-1: a deletion does not destroy a row that was acknowledged after the DELETE ran.

A transaction copies a customer's orders to `archived_orders` and deletes the customer, which cascades.
Before its COMMIT, another session inserts an order of that customer.

Expected: one of the two fails (in PostgreSQL, the INSERT waits and gets 23503), or the order is in a table.
With the bug, both commit, and the order is in neither table. No serial order gives that.
--drop rebuilds `orders` instead: CREATE TABLE AS, DROP TABLE, RENAME. In PostgreSQL, the INSERT
waits and goes to the new table. --control inserts the order before the transaction.
"""

import sys
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

TRANSACTION = (
    "CREATE TABLE new_orders AS SELECT * FROM orders; DROP TABLE orders; ALTER TABLE new_orders RENAME TO orders"
    if "--drop" in sys.argv
    else "INSERT INTO archived_orders SELECT * FROM orders WHERE customer_id = 1; "
    "DELETE FROM customers WHERE customer_id = 1"
)

with start_cluster() as cluster, ThreadPoolExecutor() as executor:
    connection, producer = cluster.open_connection(), cluster.open_connection()
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("""
        CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
        CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint)
          COLOCATE WITH customers (customer_id) ON DELETE CASCADE;
        CREATE TABLE archived_orders (order_id bigint PRIMARY KEY, customer_id bigint) DISTRIBUTED BY (order_id);
        INSERT INTO customers VALUES (1), (2);
        INSERT INTO orders VALUES (10, 1), (20, 2)""")
    if not IS_CONTROL:
        connection.execute(f"BEGIN; {TRANSACTION}")
    insertion = executor.submit(execute_statement, producer, "INSERT INTO orders VALUES (11, 1)")
    wait([insertion], timeout=15)
    if IS_CONTROL:
        connection.execute(f"BEGIN; {TRANSACTION}")
    commit_outcome, insert_outcome = execute_statement(connection, "COMMIT"), insertion.result()
    rows = connection.execute("SELECT order_id FROM orders UNION ALL SELECT order_id FROM archived_orders").fetchall()
    order_ids = sorted(order_id for (order_id,) in rows)
    report_result(
        order_ids == ([10, 11, 20] if insert_outcome == "committed" else [10, 20]),
        f"the transaction: {commit_outcome}; the INSERT of order 11: {insert_outcome}; stored orders: {order_ids}",
    )
