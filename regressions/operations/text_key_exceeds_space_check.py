"""LOAD-1a, STO-5: queries see an acknowledged batch, and a write that a full disk fails leaves the previous state readable.

Another trigger of unapplied_batch_blocks_all_queries.py, with one COPY and no failed process. A node accepts a batch if as many
bytes are free as it has staged, but the data files of a text primary key are 30% larger than that. Each replica has 11 MB free
when a COPY stages 5 MB.

Expected: the COPY fails, or its rows are readable. In both cases, an exact query of an unrelated table succeeds.
--control leaves all of the disks' space free.
"""
import contextlib
import time

import psycopg
from harness import IS_CONTROL, copy_rows, report_result
from isolated_cluster import start_isolated_cluster

FREE_BYTES, ROW_COUNT, TIMEOUT_SECONDS = 11_000_000, 400_000, 20


def count_rows(connection, table):
    """Returns the last SQLSTATE if no query succeeds within TIMEOUT_SECONDS."""
    end_time = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return connection.execute(f"SELECT count(*) FROM {table} WHERE id::text <> ''").fetchone()[0]
        except psycopg.Error as error:
            if time.monotonic() > end_time:
                return error.sqlstate
            time.sleep(1)


with start_isolated_cluster(2, 4, 1, disk_mib=200) as cluster, cluster.open_connection() as connection, contextlib.ExitStack() as stack:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10s';"
                       "CREATE TABLE customers (id bigint PRIMARY KEY) DISTRIBUTED BY (id);"
                       "CREATE TABLE notes (id text PRIMARY KEY) DISTRIBUTED BY (id)")
    copy_rows(connection, "customers", ((key,) for key in range(ROW_COUNT)))
    for node in [] if IS_CONTROL else cluster.nodes:
        stack.enter_context(cluster.fill_disk(node, FREE_BYTES))
    try:
        copy_rows(connection, "notes", ((f"key{key}",) for key in range(ROW_COUNT)))
        outcome = "committed"
    except psycopg.Error as error:
        outcome = error.sqlstate
    customer_count = count_rows(connection, "customers")
    note_count = count_rows(connection, "notes") if customer_count == ROW_COUNT else "not queried"
    expected_note_counts = {"committed": [ROW_COUNT], "08007": [0, ROW_COUNT]}.get(outcome, [0])
    report_result(customer_count == ROW_COUNT and note_count in expected_note_counts,
                  f"COPY: {outcome}; count of the unrelated table: {customer_count}; count of notes: {note_count}")
