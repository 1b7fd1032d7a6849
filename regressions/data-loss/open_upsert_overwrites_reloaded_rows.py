"""LOAD-3, LOAD-9: a transaction that read a table before its truncation does not overwrite the reloaded rows.

One transaction reads `prices` and upserts each price plus 1. Before its COMMIT, another reloads the table with TRUNCATE
and INSERT. PostgreSQL blocks that TRUNCATE, so docs/sql.md requires that a commit fails.

Expected: exactly the reloaded rows. With the bug, both commit: a reloaded price is lost, and a truncated row returns.
--insert writes with INSERT ... SELECT from the same table; rows derived from the truncated ones then survive.
--control reloads after the COMMIT.
"""

import contextlib
import sys

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

RELOAD_SQL = "BEGIN; TRUNCATE prices; INSERT INTO prices VALUES (1, 100), (3, 300); COMMIT"
UPSERT_SQL = "INSERT INTO prices VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET price = excluded.price"
EXPECTED_ROWS = [(1, 100), (3, 300)]

with start_cluster() as cluster, cluster.open_connection() as writer, cluster.open_connection() as loader:
    writer.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    loader.execute(
        "CREATE TABLE prices (id integer PRIMARY KEY, price integer); INSERT INTO prices VALUES (1, 10), (2, 20)"
    )
    writer.execute("BEGIN")
    if "--insert" in sys.argv:
        writer.execute("INSERT INTO prices SELECT id + 10, price FROM prices")
    else:
        for key, price in writer.execute("SELECT id, price FROM prices").fetchall():
            writer.execute(UPSERT_SQL, (key, price + 1))
    if IS_CONTROL:
        writer.execute("COMMIT")
    loader.execute(RELOAD_SQL)
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        writer.execute("COMMIT")
    rows = writer.execute("SELECT id, price FROM prices ORDER BY id").fetchall()
    report_result(rows == EXPECTED_ROWS, f"expected {EXPECTED_ROWS}, got {rows}")
