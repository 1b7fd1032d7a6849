"""A transaction that adds 100 columns to a table of 500 fails at COMMIT with 54000.

With --control, each ALTER TABLE is its own transaction.
"""
import contextlib

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster, cluster.open_connection() as connection:
    columns = ", ".join(f"price_attribute_{index} integer" for index in range(500))
    connection.execute(f"CREATE TABLE prices (id integer PRIMARY KEY, {columns})")
    try:
        with contextlib.nullcontext() if IS_CONTROL else connection.transaction():
            for index in range(100):
                connection.execute(f"ALTER TABLE prices ADD COLUMN new_attribute_{index} integer")
    except psycopg.errors.ProgramLimitExceeded as error:
        report_result(False, f"{error.sqlstate}: {error.diag.message_primary}")
    report_result(True, "100 columns were added")
