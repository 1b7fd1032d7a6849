"""After a column is renamed or dropped, a temporary view silently loses its join or subquery condition.

Promise (SQL-7a; docs/sql.md, "Temporary tables"): a temporary view fails with 55000 if a column is missing,
or with 42703 if it names a missing column. In PostgreSQL it keeps its rows after a rename.

Trigger: two temporary views select the customers that have an order, by IN and by NATURAL JOIN. Another
session renames orders.customer_id. `--control` renames a column that the views do not read.

Expected: each view has only customer 1, or fails with 55000 or 42703.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster


def fetch_rows_or_sqlstate(connection, view_name):
    try:
        return connection.execute(f"SELECT * FROM {view_name} ORDER BY 1").fetchall()
    except psycopg.Error as error:
        return error.sqlstate


with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("""
        CREATE TABLE customers (customer_id integer PRIMARY KEY);
        CREATE TABLE orders (order_id integer PRIMARY KEY, customer_id integer, note text);
        INSERT INTO customers VALUES (1), (2), (3);
        INSERT INTO orders VALUES (1, 1)""")
    connection.execute("""
        CREATE TEMP VIEW by_subquery AS SELECT * FROM customers WHERE customer_id IN (SELECT customer_id FROM orders);
        CREATE TEMP VIEW by_join AS SELECT customer_id FROM customers NATURAL JOIN orders""")
    cluster.open_connection().execute(f"ALTER TABLE orders RENAME {'note' if IS_CONTROL else 'customer_id'} TO renamed")
    outcomes = [fetch_rows_or_sqlstate(connection, view_name) for view_name in ("by_subquery", "by_join")]
report_result(all(outcome in ([(1,)], "55000", "42703") for outcome in outcomes),
              f"expected [(1,)] or an error from both views; observed {outcomes}")
