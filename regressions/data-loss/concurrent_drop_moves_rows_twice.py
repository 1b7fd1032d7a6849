"""LOAD-5: two transactions that each copy a staging table and drop it do not both commit.

Each runs INSERT INTO sales SELECT * FROM staging; DROP TABLE IF EXISTS staging. The second runs while the first is open.
PostgreSQL blocks the second and then fails it with 42P01, so docs/sql.md requires that a commit fails.

Expected: one commit, and each row once. With the bug, both commit, and the exact total is doubled.
--control runs the second transaction after the first has committed.
"""

import contextlib

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

MOVE_SQL = "BEGIN; INSERT INTO sales SELECT * FROM staging; DROP TABLE IF EXISTS staging"
CONFLICT_ERRORS = (psycopg.errors.SerializationFailure, psycopg.errors.UndefinedTable)

with start_cluster() as cluster, cluster.open_connection() as first, cluster.open_connection() as second:
    first.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    first.execute("CREATE TABLE sales (amount integer); CREATE TABLE staging (amount integer)")
    first.execute("INSERT INTO staging VALUES (10), (20)")
    first.execute(MOVE_SQL + ("; COMMIT" if IS_CONTROL else ""))
    with contextlib.suppress(*CONFLICT_ERRORS):
        second.execute(MOVE_SQL + "; COMMIT")
    with contextlib.suppress(*CONFLICT_ERRORS):
        first.execute("COMMIT")
    (total,) = first.execute("SELECT sum(amount) FROM sales").fetchone()
    report_result(total == 30, f"expected a total of 30, got {total}")
