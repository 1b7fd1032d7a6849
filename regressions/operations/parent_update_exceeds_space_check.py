"""LOAD-1a, STO-5, P3: queries see an acknowledged batch, and a write that a full disk fails leaves the previous state readable.

Another trigger of unapplied_batch_blocks_all_queries.py, with an UPDATE and no failed process. The space check counts only
the staged rows, but replacing a row rewrites its descendants. Each replica has 8 MB free, when an UPDATE changes
1,000 customers whose orders take 21 MB.

Expected: the UPDATE fails, or its rows are readable. In both cases, an exact query of an unrelated table succeeds.
--control leaves all of the disks' space free.
"""
import contextlib
import hashlib
import time

import psycopg
from harness import IS_CONTROL, copy_rows, execute_statement, report_result
from isolated_cluster import start_isolated_cluster

FREE_BYTES, CUSTOMER_COUNT, ORDER_COUNT, TIMEOUT_SECONDS = 8_000_000, 1_000, 300_000, 15
NOTE_COUNT, MAX_UPDATE_COUNT = 100, 3


def fetch_value(connection, sql):
    """Returns the last SQLSTATE if no attempt succeeds within TIMEOUT_SECONDS."""
    end_time = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return connection.execute(sql).fetchone()[0]
        except psycopg.Error as error:
            if time.monotonic() > end_time:
                return error.sqlstate
            time.sleep(1)


with start_isolated_cluster(2, 4, 1, disk_mib=200) as cluster, cluster.open_connection() as connection, contextlib.ExitStack() as stack:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10s';"
                       "CREATE TABLE notes (id bigint PRIMARY KEY) DISTRIBUTED BY (id);"
                       "CREATE TABLE customers (id bigint PRIMARY KEY, level int) DISTRIBUTED BY (id);"
                       "CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint, note text) COLOCATE WITH customers (customer_id)")
    copy_rows(connection, "notes", ((key,) for key in range(NOTE_COUNT)))
    copy_rows(connection, "customers", ((key, 0) for key in range(CUSTOMER_COUNT)))
    copy_rows(connection, "orders", ((key, key % CUSTOMER_COUNT, hashlib.sha256(b"%d" % key).hexdigest()) for key in range(ORDER_COUNT)))
    for node in [] if IS_CONTROL else cluster.nodes:
        stack.enter_context(cluster.fill_disk(node, FREE_BYTES))
    # A node can find room for the first UPDATE by unmapping deleted files.
    outcomes, note_count = [], NOTE_COUNT
    while len(outcomes) < MAX_UPDATE_COUNT and set(outcomes) <= {"committed"} and note_count == NOTE_COUNT:
        outcomes.append(execute_statement(connection, "UPDATE customers SET level = level + 1"))
        note_count = fetch_value(connection, "SELECT count(*) FROM notes WHERE id::text <> ''")
    level = fetch_value(connection, "SELECT min(level) FROM customers WHERE id::text <> ''") if note_count == NOTE_COUNT else "not queried"
    expected_levels = [outcomes.count("committed"), outcomes.count("committed") + outcomes.count("08007")]
    report_result(note_count == NOTE_COUNT and level in expected_levels,
                  f"UPDATE: {outcomes}; count of the unrelated table: {note_count}; level of the customers: {level}")
