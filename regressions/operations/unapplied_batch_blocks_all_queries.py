"""LOAD-1a, STO-5, P3: queries see an acknowledged batch, and a write that a full disk fails leaves the previous state readable.

Both replicas hold the same rows, so their disks fill together. Each has 30 MiB free when one INSERT ... SELECT writes
20 MiB. The staged deltas fit, but the data files that apply them do not. No process fails.

Expected: the INSERT fails, or its rows are readable. In both cases, an exact query of an unrelated table succeeds.
--control leaves all of the disks' space free.
"""
import contextlib
import time

import psycopg
from harness import IS_CONTROL, copy_rows, execute_statement, report_result
from isolated_cluster import start_isolated_cluster

FREE_BYTES, ROW_COUNT, TIMEOUT_SECONDS = 30 << 20, 200_000, 20


def count_rows(connection, table):
    """Returns the last SQLSTATE if no query succeeds within TIMEOUT_SECONDS."""
    end_time = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return connection.execute(f"SELECT count(*) FROM {table} WHERE id >= 0").fetchone()[0]
        except psycopg.Error as error:
            if time.monotonic() > end_time:
                return error.sqlstate
            time.sleep(1)


with start_isolated_cluster(2, 4, 1, disk_mib=200) as cluster, cluster.open_connection() as connection, contextlib.ExitStack() as stack:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10s';"
                       "CREATE TABLE customers (id bigint PRIMARY KEY) DISTRIBUTED BY (id);"
                       "CREATE TABLE notes (id bigint, note text) DISTRIBUTED BY (id)")
    copy_rows(connection, "customers", ((key,) for key in range(ROW_COUNT)))
    for node in [] if IS_CONTROL else cluster.nodes:
        stack.enter_context(cluster.fill_disk(node, FREE_BYTES))
    outcome = execute_statement(connection, "INSERT INTO notes SELECT id, md5(id::text) || md5('a' || id) || md5('b' || id) FROM customers")
    customer_count = count_rows(connection, "customers")
    note_count = count_rows(connection, "notes") if customer_count == ROW_COUNT else "not queried"
    expected_note_counts = {"committed": [ROW_COUNT], "08007": [0, ROW_COUNT]}.get(outcome, [0])
    report_result(customer_count == ROW_COUNT and note_count in expected_note_counts,
                  f"INSERT: {outcome}; count of the unrelated table: {customer_count}; count of notes: {note_count}")
