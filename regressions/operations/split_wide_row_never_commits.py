"""SQL-4, LOAD-12, LOAD-5: splitting a key changes no result, and a field may have 1,048,576 characters.

With the default 4,000 partitions, one customer has a note of 1,000,000 characters. A batch of 12,000
orders of that customer splits its key.

Expected: the batch commits, or fails with 54000. With the bug, every attempt fails with XX000.
--control gives the orders to a customer with a short note.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster(2, 4000) as cluster:
    connection = cluster.open_connection()
    connection.execute("""
        CREATE TABLE customers (customer_id bigint PRIMARY KEY, note text) DISTRIBUTED BY (customer_id);
        CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint) COLOCATE WITH customers (customer_id);
        INSERT INTO customers VALUES (1, repeat('x', 1000000)), (2, 'short')""")
    try:
        connection.execute(
            f"INSERT INTO orders SELECT i, {2 if IS_CONTROL else 1} FROM generate_series(1, 12000) AS g(i)"
        )
        outcome, message = "committed", ""
    except psycopg.Error as error:
        outcome, message = error.sqlstate, error.diag.message_primary
    report_result(outcome in ("committed", "54000"), f"the batch of orders: {outcome} {message}")
