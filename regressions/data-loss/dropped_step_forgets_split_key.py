"""P4: exact queries include every acknowledged batch.

One transaction loads a staging table whose rows split a parent key, copies them to the orders, reads the orders, and drops
the staging table.

Expected: after COMMIT, every order joins its customer. With --control, the staging table is not dropped.
"""
import psycopg
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

ROW_COUNT = 120_000

with start_cluster() as cluster:
    connection = cluster.open_connection()
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY, weight bigint)")
    connection.execute("CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint REFERENCES customers)")
    copy_rows(connection, "customers", ((index, 1) for index in range(40)))
    connection.execute("BEGIN")
    connection.execute("CREATE TABLE staging (order_id bigint PRIMARY KEY, customer_id bigint REFERENCES customers)")
    copy_rows(connection, "staging", ((index, 1) for index in range(ROW_COUNT)))
    connection.execute("INSERT INTO orders SELECT * FROM staging")
    connection.execute("SELECT count(*) FROM orders")
    if not IS_CONTROL:
        connection.execute("DROP TABLE staging")
    connection.execute("COMMIT")
    try:
        result = connection.execute("SELECT sum(weight) FROM orders JOIN customers USING (customer_id)").fetchone()[0]
    except psycopg.Error as error:
        result = error
    report_result(result == ROW_COUNT, f"joined rows: {result}; expected {ROW_COUNT}")
