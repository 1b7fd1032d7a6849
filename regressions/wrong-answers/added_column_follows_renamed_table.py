"""LOAD-5: a transaction fails with 40001 if another one replaced a table that it alters.

One transaction adds a column to `sales`. Before its COMMIT, another rebuilds the table with CREATE TABLE AS and two
renames. PostgreSQL blocks the rebuild, which then copies the column.

Expected: 40001, or the column in `sales`. With the bug, both commit, and only `old_sales` has the column.
--control commits the column before the rebuild.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster, cluster.open_connection() as rebuilder, cluster.open_connection() as migrator:
    migrator.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    migrator.execute("CREATE TABLE sales (id integer); INSERT INTO sales VALUES (1), (1)")
    migrator.execute("BEGIN; ALTER TABLE sales ADD COLUMN region text" + ("; COMMIT" if IS_CONTROL else ""))
    try:
        rebuilder.execute("BEGIN; CREATE TABLE new_sales AS SELECT DISTINCT * FROM sales")
        rebuilder.execute("ALTER TABLE sales RENAME TO old_sales; ALTER TABLE new_sales RENAME TO sales; COMMIT")
        migrator.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        report_result(not IS_CONTROL, "one of the transactions failed with 40001")
    column_names = [column.name for column in migrator.execute("SELECT * FROM sales").description]
    report_result("region" in column_names, f"both committed; expected the column region, got {column_names}")
