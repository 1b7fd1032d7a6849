"""The resend of a transaction that rolled a rejected row back to a savepoint gets 23505.

The resend reports success for the rejected INSERT, so the client does not roll it back, and both digests
differ. With --control, no row is rejected.
"""
import contextlib

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

AMOUNTS = ["10", "20" if IS_CONTROL else "n/a", "30"]


def send_batch(connection):
    """Returns "committed", or the SQLSTATE of the failure."""
    try:
        with connection.transaction():
            connection.execute("SET LOCAL cohash.batch_id = 'sales-1'")
            for amount in AMOUNTS:
                with contextlib.suppress(psycopg.DataError), connection.transaction():
                    connection.execute(f"INSERT INTO sales VALUES ('{amount}')")
    except psycopg.Error as error:
        return error.sqlstate
    return "committed"


with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales (amount integer)")
    outcomes = [send_batch(connection), send_batch(connection)]
    row_count = connection.execute("SELECT count(*) FROM sales").fetchone()[0]
    report_result(outcomes == ["committed"] * 2 and row_count == sum(map(str.isdigit, AMOUNTS)),
                  f"first attempt and resend: {outcomes}; {row_count} rows")
