"""LOAD-5, LOAD-10: a transaction fails with 40001 if another one altered a table that it drops.

One transaction rebuilds `sales` with CREATE TABLE AS, DROP TABLE and RENAME. After the copy, another session adds a
column. PostgreSQL blocks that ALTER TABLE and applies it to the new table, so docs/sql.md requires that a commit fails.

Expected: 40001, or the column. With the bug, both commit, and the acknowledged column does not exist.
--control adds the column before the transaction.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

ALTER_SQL = "ALTER TABLE sales ADD COLUMN region text"

with start_cluster() as cluster, cluster.open_connection() as rebuilder, cluster.open_connection() as migrator:
    migrator.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    migrator.execute("CREATE TABLE sales (id integer); INSERT INTO sales VALUES (1), (1)")
    if IS_CONTROL:
        migrator.execute(ALTER_SQL)
    rebuilder.execute("BEGIN; CREATE TABLE new_sales AS SELECT DISTINCT * FROM sales")
    try:
        if not IS_CONTROL:
            migrator.execute(ALTER_SQL)
        rebuilder.execute("DROP TABLE sales; ALTER TABLE new_sales RENAME TO sales; COMMIT")
    except psycopg.errors.SerializationFailure:
        report_result(True, "one of the transactions failed with 40001")
    column_names = [column.name for column in migrator.execute("SELECT * FROM sales").description]
    report_result("region" in column_names, f"both committed; expected the column region, got {column_names}")
