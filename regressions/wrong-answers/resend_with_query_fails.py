"""The resend of a transaction that checks its staging table before renaming it fails with 42P01.

Only writes are skipped in a resend. With --control, the transaction has no query.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster


def send_batch(connection):
    """Returns "committed", or the SQLSTATE of the failure."""
    try:
        with connection.transaction():
            connection.execute("SET LOCAL cohash.batch_id = 'sales-1'")
            connection.execute("INSERT INTO staging VALUES (1)")
            if not IS_CONTROL:
                connection.execute("SELECT count(*) FROM staging")
            connection.execute("ALTER TABLE staging RENAME TO sales")
    except psycopg.Error as error:
        return error.sqlstate
    return "committed"


with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE staging (id integer PRIMARY KEY)")
    outcomes = [send_batch(connection), send_batch(connection)]
    report_result(outcomes == ["committed"] * 2, f"first attempt and resend: {outcomes}")
