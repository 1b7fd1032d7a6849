"""LOAD-1, LOAD-11, P4: a committed transaction stores all of its rows. ROLLBACK TO undoes all rows or none.

A transaction inserts 5,000 orders and copies 100,001 events. After a SAVEPOINT, a SELECT of the events stages those
writes while the coordinator's disk is full, and fails. The client rolls back to the savepoint, as psql's
ON_ERROR_ROLLBACK and pgjdbc's autosave do, and commits after the disk has free space again.

Expected: COMMIT stores all orders and events, or fails and stores nothing.
--control does not fill the disk.
"""
import contextlib

from harness import IS_CONTROL, copy_rows, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

ORDER_COUNT, EVENT_COUNT = 5000, 100_001

with start_isolated_cluster(2, 4, 1, disk_mib=200) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '60s'")
    connection.execute("CREATE TABLE orders (id bigint PRIMARY KEY, note text) DISTRIBUTED BY (id);"
                       "CREATE TABLE events (id bigint PRIMARY KEY) DISTRIBUTED BY (id)")
    connection.execute("BEGIN")
    connection.execute("INSERT INTO orders VALUES " + ", ".join(f"({key}, 'order {key}')" for key in range(ORDER_COUNT)))
    copy_rows(connection, "events", ((key,) for key in range(EVENT_COUNT)))
    connection.execute("SAVEPOINT before_query")
    with contextlib.nullcontext() if IS_CONTROL else cluster.fill_disk(0):
        query_outcome = execute_statement(connection, "SELECT count(*) FROM events")
    if query_outcome == "committed" and not IS_CONTROL:
        report_inconclusive("the query succeeded on the full disk")
    execute_statement(connection, "ROLLBACK TO before_query")
    try:
        commit_outcome = connection.execute("COMMIT").statusmessage
    except connection.Error as error:
        commit_outcome = error.sqlstate
    row_counts = connection.execute("SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM events)").fetchone()
    expected_counts = (ORDER_COUNT, EVENT_COUNT) if commit_outcome == "COMMIT" else (0, 0)
    report_result(row_counts == expected_counts, f"SELECT: {query_outcome}; COMMIT: {commit_outcome}; "
                  f"(orders, events) has {row_counts} rows, expected {expected_counts}")
