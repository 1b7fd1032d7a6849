"""P4, LOAD-4: a batch id is accepted again only for the same statements or the same rows; anything else is 23505.

A reload script runs its TRUNCATE after its INSERT by mistake, and stores no row. The corrected script, with the
TRUNCATE first, runs under the same batch id.

Expected: 23505, or the rows. With the bug, COMMIT succeeds as a resend, and the table stays empty.
--delete uses DELETE instead of TRUNCATE.
--control also changes a value in the corrected script.
"""

import sys

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

REMOVAL_SQL = "DELETE FROM sales WHERE day = 5" if "--delete" in sys.argv else "TRUNCATE sales"
BEGIN_SQL = "BEGIN; SET LOCAL cohash.batch_id = 'sales-5'"
INSERT_SQL = "INSERT INTO sales VALUES (1, 5), ({}, 5)"

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, day integer)")
    connection.execute(f"{BEGIN_SQL}; {INSERT_SQL.format(2)}; {REMOVAL_SQL}; COMMIT")
    try:
        connection.execute(f"{BEGIN_SQL}; {REMOVAL_SQL}; {INSERT_SQL.format(3 if IS_CONTROL else 2)}; COMMIT")
    except psycopg.errors.UniqueViolation:
        report_result(True, "the second batch failed with 23505")
    row_count = connection.execute("SELECT count(*) FROM sales").fetchone()[0]
    report_result(row_count == 2, f"the second batch was acknowledged; expected 2 rows, got {row_count}")
