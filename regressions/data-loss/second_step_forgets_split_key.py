"""LOAD-3: a transaction neither duplicates rows nor violates a primary key.

One transaction runs two large INSERT ... SELECT into a child table without a primary key. Each makes another parent key heavy.

Expected: the parent table keeps its 40 rows. With --control, each statement commits by itself.
"""
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

with start_cluster() as cluster:
    connection = cluster.open_connection()
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY)")
    connection.execute("CREATE TABLE events (customer_id bigint REFERENCES customers, value bigint)")
    connection.execute("CREATE TABLE source (value bigint PRIMARY KEY)")
    copy_rows(connection, "customers", ((index,) for index in range(40)))
    copy_rows(connection, "source", ((index,) for index in range(120_000)))
    if not IS_CONTROL:
        connection.execute("BEGIN")
    connection.execute("INSERT INTO events SELECT 1, value FROM source")
    connection.execute("INSERT INTO events SELECT 2, value FROM source")
    connection.execute("COMMIT")
    row_count = len(connection.execute("SELECT customer_id FROM customers").fetchall())
    report_result(row_count == 40, f"customers has {row_count} rows; expected 40")
