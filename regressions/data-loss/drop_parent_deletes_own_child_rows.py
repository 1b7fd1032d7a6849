"""SQL-6: dropping a parent without naming its nonempty child is 2BP01.

One transaction inserts the first rows of the child table and runs DROP TABLE parent CASCADE.

Expected: 2BP01 from the DROP or the COMMIT (PostgreSQL keeps the child and its rows).
With --control, the child's rows are committed before the transaction.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster

INSERT = "INSERT INTO orders VALUES (1, 1), (2, 1)"

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE customers (id integer PRIMARY KEY); INSERT INTO customers VALUES (1)")
    connection.execute("CREATE TABLE orders (id integer PRIMARY KEY, customer_id integer REFERENCES customers)")
    if IS_CONTROL:
        connection.execute(INSERT)
    try:
        with connection.transaction():
            if not IS_CONTROL:
                connection.execute(INSERT)
            connection.execute("DROP TABLE customers CASCADE")
    except psycopg.Error as error:
        report_result(error.sqlstate == "2BP01", f"the transaction failed with {error.sqlstate}")
    table_names = connection.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'").fetchall()
    report_result(("orders",) in table_names, f"COMMIT succeeded; remaining tables: {table_names}")
