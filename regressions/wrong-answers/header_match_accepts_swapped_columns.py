"""LOAD-13, SQL-1: COPY with HEADER match refuses a file whose columns are in another order.

The columns "margin $" and "margin %" differ only in punctuation, and the file has them swapped.

Expected: 22P04, as in PostgreSQL. With --control, the names differ in letters.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster

AMOUNT_NAME, PERCENT_NAME = ("margin usd", "margin pct") if IS_CONTROL else ("margin $", "margin %")

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute(f'CREATE TABLE margins (id integer, "{AMOUNT_NAME}" integer, "{PERCENT_NAME}" integer)')
    try:
        with connection.cursor().copy("COPY margins FROM STDIN (FORMAT csv, HEADER match)") as copy:
            copy.write(f"id,{PERCENT_NAME},{AMOUNT_NAME}\n1,12,4500\n")
    except psycopg.Error as error:
        report_result(error.sqlstate == "22P04", f"COPY failed with {error.sqlstate}")
    amount = connection.execute(f'SELECT "{AMOUNT_NAME}" FROM margins').fetchone()[0]
    report_result(False, f"COPY succeeded, and stored {amount} in {AMOUNT_NAME!r}, which is 4500 in the file")
