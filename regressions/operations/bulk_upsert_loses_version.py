"""LOAD-5, STO-6: a large upsert commits on a healthy cluster while another table receives small inserts.

Six clients insert 100 rows at a time into `events`. One COPY with ON_CONFLICT update replaces the rows of `sales`,
which has no key in common with them. More than 64 inserts commit during each of its attempts.

Expected: the COPY commits, since none of the documented causes of 40001 applies. With the bug, it starts over
for 60 s, and then fails with 40001, "no live replica of partition N is current". --control omits the inserts.
"""

import itertools
import threading
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ROW_COUNT, CLIENT_COUNT, RETAINED_VERSION_COUNT = 3_000_000, 6, 64
COPY_DATA = "".join(f"{number}\t1\tsale {number}\n" for number in range(ROW_COUNT))
is_stopped, first_ids, committed_ids = threading.Event(), itertools.count(0, 100), []


def insert_events(cluster):
    with cluster.open_connection() as connection:
        while not is_stopped.is_set():
            first_id = next(first_ids)
            connection.execute(f"INSERT INTO events SELECT * FROM generate_series({first_id}, {first_id + 99})")
            committed_ids.append(first_id)


def copy_sales(connection):
    try:
        with connection.cursor().copy("COPY sales FROM STDIN (ON_CONFLICT update)") as copy:
            copy.write(COPY_DATA)
        return "committed"
    except psycopg.errors.SerializationFailure as error:
        return f"{error.sqlstate} {error.diag.message_primary}"


with start_cluster(2, 4) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE events (id bigint PRIMARY KEY) DISTRIBUTED BY (id)")
    connection.execute("CREATE TABLE sales (id bigint PRIMARY KEY, units integer, note text) DISTRIBUTED BY (id)")
    if copy_sales(connection) != "committed":
        report_inconclusive("the first COPY failed")
    clients = [
        threading.Thread(target=insert_events, args=(cluster,)) for _ in range(0 if IS_CONTROL else CLIENT_COUNT)
    ]
    for client in clients:
        client.start()
    try:
        time.sleep(3)
        start_time, earlier_count = time.monotonic(), len(committed_ids)
        outcome = copy_sales(connection)
        elapsed_seconds, insert_count = time.monotonic() - start_time, len(committed_ids) - earlier_count
    finally:
        is_stopped.set()
        for client in clients:
            client.join()
    if not IS_CONTROL and insert_count <= RETAINED_VERSION_COUNT:
        report_inconclusive(f"only {insert_count} inserts committed during the COPY")
    report_result(outcome == "committed", f"after {elapsed_seconds:.0f} s and {insert_count} inserts: {outcome}")
