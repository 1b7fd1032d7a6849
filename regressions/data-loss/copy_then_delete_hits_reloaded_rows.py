"""P4, LOAD-9: a transaction that copies a table and then empties it destroys no reload that committed meanwhile.

One transaction copies `sales` to `archive`, and deletes the rows of `sales`. Between its two statements, another
session reloads the table with TRUNCATE and INSERT. PostgreSQL blocks that TRUNCATE until the COMMIT, so docs/sql.md
requires that a commit fails.

Expected: 40001, or the reloaded rows in `sales` or `archive`. With the bug, both commit, and those rows are in no table.
--export reads the rows with COPY TO, and empties the table with TRUNCATE.
--control reloads the table before the transaction.
"""

import sys

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

RELOAD_SQL = "BEGIN; TRUNCATE sales; INSERT INTO sales VALUES (2), (3); COMMIT"

with start_cluster() as cluster, cluster.open_connection() as archiver, cluster.open_connection() as loader:
    loader.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    loader.execute(
        "CREATE TABLE sales (id integer PRIMARY KEY); CREATE TABLE archive (id integer); INSERT INTO sales VALUES (1)"
    )
    if IS_CONTROL:
        loader.execute(RELOAD_SQL)
    archiver.execute("BEGIN")
    exported_ids = []
    if "--export" in sys.argv:
        with archiver.cursor().copy("COPY sales TO STDOUT") as copy:
            exported_ids = [int(key) for (key,) in copy.rows()]
    else:
        archiver.execute("INSERT INTO archive SELECT * FROM sales")
    try:
        if not IS_CONTROL:
            loader.execute(RELOAD_SQL)
        archiver.execute("TRUNCATE sales" if "--export" in sys.argv else "DELETE FROM sales")
        archiver.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        report_result(not IS_CONTROL, "one of the transactions failed with 40001")
    ids = sorted(
        exported_ids + [key for (key,) in loader.execute("SELECT id FROM sales UNION ALL SELECT id FROM archive")]
    )
    report_result({2, 3} <= set(ids), f"both committed; expected ids 2 and 3 in sales or its copy, got {ids}")
