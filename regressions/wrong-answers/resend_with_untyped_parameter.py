"""The resend of a parameterized INSERT into a table that its first attempt renamed gets 23505.

The server inferred timestamp for the parameter in the first attempt, and text in the resend. With --control,
the client declares the type.
"""
import datetime

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

SALE_TIME = "2027-01-05 10:00:00"


def send_batch(connection):
    """Returns "committed", or the SQLSTATE of the failure."""
    parameter = datetime.datetime.fromisoformat(SALE_TIME) if IS_CONTROL else SALE_TIME
    try:
        with connection.transaction():
            connection.execute("SET LOCAL cohash.batch_id = 'sales-1'")
            connection.execute("INSERT INTO staging VALUES (%s)", [parameter])
            connection.execute("ALTER TABLE staging RENAME TO sales")
    except psycopg.Error as error:
        return error.sqlstate
    return "committed"


with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE staging (sale_time timestamp)")
    outcomes = [send_batch(connection), send_batch(connection)]
    report_result(outcomes == ["committed"] * 2, f"first attempt and resend: {outcomes}")
