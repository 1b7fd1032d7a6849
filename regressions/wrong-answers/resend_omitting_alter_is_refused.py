"""LOAD-4: running the same program again under its committed batch id gives the NOTICE of a resend.

The program drops a column, only if it exists, between two insertions.

Expected: the second run succeeds and changes nothing. With the bug, its COMMIT fails with 23505.
--control creates the table without that column.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster


def run_job(connection):
    with connection.transaction():
        connection.execute("SET LOCAL cohash.batch_id = 'first-load'")
        connection.execute("INSERT INTO sales (id) VALUES (1), (2)")
        if any(column.name == "note" for column in connection.execute("TABLE sales LIMIT 0").description):
            connection.execute("ALTER TABLE sales DROP COLUMN note")
        connection.execute("INSERT INTO returns VALUES (1)")


with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE returns (id bigint)")
    connection.execute(f"CREATE TABLE sales (id bigint{'' if IS_CONTROL else ', note text'})")
    run_job(connection)
    try:
        run_job(connection)
    except psycopg.errors.UniqueViolation as error:
        report_result(False, f"expected a resend, got 23505: {error.diag.message_primary}")
    row_count = connection.execute("SELECT count(*) FROM sales").fetchone()[0]
    report_result(row_count == 2, f"the resend succeeded; sales has {row_count} rows")
