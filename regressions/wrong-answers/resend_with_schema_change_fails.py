"""LOAD-4: resending a committed batch gives a NOTICE, also if the batch creates or replaces a table.

The resend begins while the first attempt is open, as after a client's timeout, and that attempt commits between the
resend's CREATE TABLE and INSERT.

Expected: the NOTICE. With the bug, the INSERT fails with 42P07.
--savepoint resends after the commit; the batch changes a column's type inside a savepoint. The resend fails with 22P02.
--control omits the overlap, or the savepoint.
"""

import sys

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

BEGIN_SQL = "BEGIN; SET LOCAL cohash.batch_id = 'migration'; "

with start_cluster() as cluster, cluster.open_connection() as first, cluster.open_connection() as second:
    notices = []
    second.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    try:
        if "--savepoint" in sys.argv:
            first.execute(
                "CREATE TABLE sales (id integer PRIMARY KEY, amount text); INSERT INTO sales VALUES (1, 'n/a')"
            )
            for connection in (first, second):
                connection.execute(BEGIN_SQL + ("" if IS_CONTROL else "SAVEPOINT migration"))
                connection.execute("UPDATE sales SET amount = NULL WHERE amount = 'n/a'")
                connection.execute("ALTER TABLE sales ADD parsed integer; UPDATE sales SET parsed = amount::integer")
                connection.execute("ALTER TABLE sales DROP amount; ALTER TABLE sales RENAME parsed TO amount; COMMIT")
        else:
            first.execute(BEGIN_SQL + "CREATE TABLE sales (id integer); INSERT INTO sales VALUES (1)")
            if IS_CONTROL:
                first.execute("COMMIT")
            second.execute(BEGIN_SQL + "CREATE TABLE sales (id integer)")
            first.execute("COMMIT")
            second.execute("INSERT INTO sales VALUES (1); COMMIT")
    except psycopg.Error as error:
        report_result(False, f"expected the NOTICE of a resend, got {error.sqlstate}: {error}")
    report_result(any("already committed" in notice for notice in notices), f"last notice: {notices[-1:]}")
