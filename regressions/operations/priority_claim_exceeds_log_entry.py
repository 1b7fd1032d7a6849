"""LOAD-1, LOAD-5: a batch of many tables commits beside a feed of small inserts.

One transaction copies 10,000 uuid keys into each of 30 tables, while two clients insert other keys into one of them.
After three conflicts, the batch claims priority.

Expected: the batch commits, as docs/loading.md describes. With the bug, the claim exceeds the size of a log entry,
and COMMIT fails with 54000, which clients do not retry. --control omits the inserts.
"""

import threading
import uuid

import psycopg
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

TABLE_COUNT, ROW_COUNT, CLIENT_COUNT = 30, 10_000, 2
is_stopped = threading.Event()


def insert_keys(cluster):
    with cluster.open_connection() as connection:
        while not is_stopped.is_set():
            connection.execute("INSERT INTO events_0 VALUES " + ", ".join(f"('{uuid.uuid4()}')" for _ in range(20)))


with start_cluster() as cluster, cluster.open_connection() as connection:
    for index in range(TABLE_COUNT):
        connection.execute(f"CREATE TABLE events_{index} (id uuid PRIMARY KEY)")
    clients = [threading.Thread(target=insert_keys, args=(cluster,)) for _ in range(0 if IS_CONTROL else CLIENT_COUNT)]
    for client in clients:
        client.start()
    try:
        with connection.transaction():
            for index in range(TABLE_COUNT):
                copy_rows(connection, f"events_{index}", ([uuid.uuid4()] for _ in range(ROW_COUNT)))
        outcome = "committed"
    except (psycopg.errors.ProgramLimitExceeded, psycopg.errors.SerializationFailure) as error:
        outcome = f"{error.sqlstate} {error}"
    finally:
        is_stopped.set()
        for client in clients:
            client.join()
    report_result(outcome == "committed", f"the batch of {TABLE_COUNT} tables: {outcome}")
