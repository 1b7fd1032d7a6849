"""LOAD-1a, STO-5: queries see an acknowledged batch, and a write that a full disk fails leaves the previous state readable.

Another trigger of unapplied_batch_blocks_all_queries.py. Node 1 is down, and node 0, which has the same partitions, has
less free space than a COPY needs. Node 0 refuses the batch with 53100, but two substitutes store it, so it commits although
no running replica can apply it.

Expected: the COPY fails, or its rows are readable. In both cases, an exact query of an unrelated table succeeds.
--control leaves node 1 running with the same free space as node 0.
"""
import contextlib
import hashlib
import time

import psycopg
from harness import IS_CONTROL, copy_rows, report_result
from isolated_cluster import start_isolated_cluster

FREE_BYTES, ROW_COUNT, TIMEOUT_SECONDS = 4 << 20, 60_000, 20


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


with start_isolated_cluster(4, 8, 1, disk_mib=200) as cluster, cluster.open_connection() as connection, contextlib.ExitStack() as stack:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10s';"
                       "CREATE TABLE customers (id bigint PRIMARY KEY) DISTRIBUTED BY (id);"
                       "CREATE TABLE notes (id bigint, note text) DISTRIBUTED BY (id)")
    copy_rows(connection, "customers", ((key,) for key in range(ROW_COUNT)))
    cluster.wait_until_healthy()
    for node in cluster.nodes[:2]:
        stack.enter_context(cluster.fill_disk(node, FREE_BYTES))
    if not IS_CONTROL:
        cluster.kill_process(cluster.nodes[1])
    previous_count = count_rows(connection, "customers")
    try:
        copy_rows(connection, "notes", ((key, hashlib.sha384(str(key).encode()).hexdigest()) for key in range(ROW_COUNT)))
        outcome = "committed"
    except psycopg.Error as error:
        outcome = error.sqlstate
    customer_count = count_rows(connection, "customers")
    note_count = count_rows(connection, "notes") if customer_count == ROW_COUNT else "not queried"
    expected_note_counts = {"committed": [ROW_COUNT], "08007": [0, ROW_COUNT]}.get(outcome, [0])
    report_result(customer_count == ROW_COUNT and note_count in expected_note_counts,
                  f"COPY: {outcome}; count of the unrelated table: {previous_count} before, {customer_count} after; count of notes: {note_count}")
