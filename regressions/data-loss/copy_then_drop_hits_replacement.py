"""P4, LOAD-10: a transaction that copies a table and then removes it destroys no table that replaced it meanwhile.

One transaction copies `sales` to `archive`, and truncates `sales`. Between its two statements, another session
publishes a load by renaming `staging` to `sales`. PostgreSQL blocks that rename until the COMMIT, so docs/sql.md
requires that a commit fails.

Expected: 40001, or the published rows in `sales` or `archive`. With the bug, both commit, and those rows are in no table.
--rebuild runs CREATE TABLE AS, DROP TABLE and RENAME beside a DROP, CREATE and INSERT, which brings the replaced rows back.
--control replaces the table before the transaction.
"""

import sys

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

if "--rebuild" in sys.argv:
    COPY_SQL = "CREATE TABLE new_sales AS SELECT id::bigint FROM sales"
    REMOVAL_SQL = "DROP TABLE sales; ALTER TABLE new_sales RENAME TO sales"
    REPLACEMENT_SQL = "DROP TABLE sales; CREATE TABLE sales (id integer); INSERT INTO sales VALUES (2), (3)"
else:
    COPY_SQL = "INSERT INTO archive SELECT * FROM sales"
    REMOVAL_SQL = "TRUNCATE sales"
    REPLACEMENT_SQL = "DROP TABLE sales; ALTER TABLE staging RENAME TO sales"

with start_cluster() as cluster, cluster.open_connection() as archiver, cluster.open_connection() as loader:
    loader.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    loader.execute("""
        CREATE TABLE sales (id integer); CREATE TABLE staging (id integer); CREATE TABLE archive (id integer);
        INSERT INTO sales VALUES (1); INSERT INTO staging VALUES (2), (3)""")
    if IS_CONTROL:
        loader.execute(REPLACEMENT_SQL)
    archiver.execute(f"BEGIN; {COPY_SQL}")
    try:
        if not IS_CONTROL:
            loader.execute(REPLACEMENT_SQL)
        archiver.execute(f"{REMOVAL_SQL}; COMMIT")
    except psycopg.errors.SerializationFailure:
        report_result(True, "one of the transactions failed with 40001")
    ids = sorted(key for (key,) in loader.execute("SELECT id FROM sales UNION ALL SELECT id FROM archive"))
    report_result({2, 3} <= set(ids), f"both committed; expected ids 2 and 3 in sales or archive, got {ids}")
