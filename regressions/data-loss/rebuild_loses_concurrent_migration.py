"""P4, LOAD-5: a rebuild destroys neither a column that was added after its copy, nor that column's values.

One transaction copies `sales` to a temporary table, deletes all rows and inserts the copy. After the copy, another
adds a column, fills it and inserts a row. PostgreSQL blocks that ALTER TABLE, so docs/sql.md requires that a commit fails.

Expected: 40001, or the migrated rows. With the bug, both commit, and the values and the new row are in no table.
--export rebuilds with COPY TO, TRUNCATE and COPY FROM.
--rename rebuilds with CREATE TABLE AS and two renames; the migration only adds the column, which `sales` then lacks.
--control migrates after the rebuild, as PostgreSQL's lock would order it.
"""

import sys

import psycopg
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

IS_EXPORT = "--export" in sys.argv
IS_RENAME = "--rename" in sys.argv
BACKFILL_SQL = "" if IS_RENAME else "UPDATE sales SET region = 'north'; INSERT INTO sales VALUES (2, 'south');"
MIGRATION_SQL = f"BEGIN; ALTER TABLE sales ADD COLUMN region text; {BACKFILL_SQL} COMMIT"
EXPECTED_ROWS = [(1, None)] if IS_RENAME else [(1, "north"), (2, "south")]

with start_cluster() as cluster, cluster.open_connection() as rebuilder, cluster.open_connection() as migrator:
    migrator.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    migrator.execute("CREATE TABLE sales (id integer PRIMARY KEY); INSERT INTO sales VALUES (1)")
    rebuilder.execute("BEGIN")
    if IS_EXPORT:
        with rebuilder.cursor().copy("COPY sales TO STDOUT") as copy:
            exported_rows = list(copy.rows())
    else:
        rebuilder.execute(f"CREATE {'' if IS_RENAME else 'TEMP'} TABLE new_sales AS SELECT * FROM sales")
    try:
        if not IS_CONTROL:
            migrator.execute(MIGRATION_SQL)
        if IS_EXPORT:
            rebuilder.execute("TRUNCATE sales")
            copy_rows(rebuilder, "sales (id)", exported_rows)
        elif IS_RENAME:
            rebuilder.execute("ALTER TABLE sales RENAME TO old_sales; ALTER TABLE new_sales RENAME TO sales")
        else:
            rebuilder.execute("DELETE FROM sales; INSERT INTO sales SELECT * FROM new_sales")
        rebuilder.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        report_result(not IS_CONTROL, "one of the transactions failed with 40001")
    if IS_CONTROL:
        migrator.execute(MIGRATION_SQL)
    rows = migrator.execute("SELECT * FROM sales ORDER BY id").fetchall()
    report_result(rows == EXPECTED_ROWS, f"both committed; expected {EXPECTED_ROWS}, got {rows}")
