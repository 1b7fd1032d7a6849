"""LOAD-11: read-only transactions work as in PostgreSQL, where the default applies only to later ones.

A session with default_transaction_read_only begins a transaction, runs a query, and turns the default off.

Expected: an INSERT in that transaction is 25006. With --control, the default is left on.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE prices (id integer PRIMARY KEY)")
    connection.execute("SET default_transaction_read_only = on")
    try:
        with connection.transaction():
            connection.execute("SELECT 1")
            if not IS_CONTROL:
                connection.execute("SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE")
            connection.execute("INSERT INTO prices VALUES (1)")
    except psycopg.Error as error:
        report_result(error.sqlstate == "25006", f"the transaction failed with {error.sqlstate}")
    report_result(False, "a transaction that began read-only committed an INSERT")
