"""P4, LOAD-10: a table rebuild that keeps the old table does not omit an acknowledged row.

One transaction renames `sales` to `sales_old`, creates `sales` with a wider column, and copies the rows.
Another session inserts into `sales` before the COMMIT. PostgreSQL blocks that INSERT from the RENAME until
the COMMIT, so docs/sql.md requires that a commit fails.

Expected: 40001, or the row in `sales`. With the bug, both commit and only `sales_old` has the row, which no
serial order gives. --column renames and replaces a column instead. --control inserts after the COMMIT.
"""

import sys

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

MIGRATION = (
    "ALTER TABLE sales RENAME amount TO amount_old; ALTER TABLE sales ADD amount bigint; "
    "UPDATE sales SET amount = amount_old"
    if "--column" in sys.argv
    else "ALTER TABLE sales RENAME TO sales_old; CREATE TABLE sales (id integer PRIMARY KEY, amount bigint); "
    "INSERT INTO sales SELECT * FROM sales_old"
)
INSERTION = "INSERT INTO sales (id, amount) VALUES (2, 20)"


def execute_statement(connection, sql):
    try:
        connection.execute(sql)
        return "committed"
    except psycopg.errors.SerializationFailure as error:
        return error.sqlstate


with start_cluster() as cluster, cluster.open_connection() as admin, cluster.open_connection() as producer:
    admin.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    admin.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer); INSERT INTO sales VALUES (1, 10)")
    admin.execute(f"BEGIN; {MIGRATION}")
    if IS_CONTROL:
        migration_outcome, insert_outcome = execute_statement(admin, "COMMIT"), execute_statement(producer, INSERTION)
    else:
        insert_outcome, migration_outcome = execute_statement(producer, INSERTION), execute_statement(admin, "COMMIT")
    rows = admin.execute("SELECT id, amount FROM sales ORDER BY id").fetchall()
    report_result(
        rows == ([(1, 10), (2, 20)] if insert_outcome == "committed" else [(1, 10)]),
        f"the migration: {migration_outcome}; the INSERT of (2, 20): {insert_outcome}; sales has {rows}",
    )
