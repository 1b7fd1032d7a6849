"""A large INSERT ... SELECT into a child table fails with 40001 after 1,024 commits, although none wrote keys in its range.

Promise: docs/internals/transactions.md lists every cause of 40001. A large write that inserts keys which do not determine
their partition fails only if the other transaction "wrote keys in the same range".
Trigger: a transaction inserts 150,000 orders with keys from 1,000,000 on. Before it commits, another session inserts the
order with key 1, and 1,100 single rows are inserted into an unrelated table.
With --control, only 900 rows are inserted into the unrelated table.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

CUSTOMER_COUNT, COMMIT_COUNT, THREAD_COUNT = 150_000, 900 if IS_CONTROL else 1_100, 10


def insert_events(first_key):
    with cluster.open_connection() as connection:
        for key in range(first_key, COMMIT_COUNT, THREAD_COUNT):
            connection.execute(f"INSERT INTO events VALUES ({key})")


with (
    start_cluster(2, 4, 1, "--max-heap", 1024) as cluster,
    cluster.open_connection() as writer,
    cluster.open_connection() as other,
):
    writer.execute("""CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id);
                      CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint) COLOCATE WITH customers (customer_id);
                      CREATE TABLE staged_orders (order_id bigint PRIMARY KEY, customer_id bigint) COLOCATE WITH customers (customer_id);
                      CREATE TABLE events (id int PRIMARY KEY) DISTRIBUTED BY (id)""")
    copy_rows(writer, "customers", ((key,) for key in range(CUSTOMER_COUNT)))
    copy_rows(writer, "staged_orders", ((1_000_000 + key, key) for key in range(CUSTOMER_COUNT)))
    writer.execute("BEGIN; INSERT INTO orders SELECT * FROM staged_orders")
    other.execute("INSERT INTO orders VALUES (1, 1)")
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(insert_events, range(THREAD_COUNT)))
    try:
        writer.execute("COMMIT")
        outcome = "succeeded"
    except psycopg.Error as error:
        outcome = f"failed with {error.sqlstate} ({error.diag.message_primary})"
    report_result(
        outcome == "succeeded",
        f"expected: COMMIT succeeds after {COMMIT_COUNT + 1} commits of other keys; observed: it {outcome}",
    )
