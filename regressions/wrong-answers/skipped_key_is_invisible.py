"""LOAD-3, LOAD-6: after ON CONFLICT DO NOTHING has skipped a key, the next statement finds its row.

Clients count events with `INSERT ... ON CONFLICT DO NOTHING` and `UPDATE ... SET total = total + 1` in one
transaction, while another client loads a large batch into an unrelated table. No row is deleted, and no process fails.

Expected: each UPDATE of a committed transaction changes one row, as in PostgreSQL. With the bug, the INSERT finds a key
whose batch is withheld behind the large one, the UPDATE does not, and COMMIT succeeds without the increment.
--control omits the large batches.
"""

import collections
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

CLIENT_COUNT, DURATION_SECONDS, ID_INTERVAL_SECONDS = 12, 45, 0.5
COPY_DATA = "".join(f"1\tevent {number}\n" for number in range(2_000_000))
is_stopped, committed_ids, skipped_ids = threading.Event(), [], []


def load_events(cluster):
    with cluster.open_connection() as connection:
        while not IS_CONTROL and not is_stopped.is_set():
            with connection.cursor().copy("COPY events FROM STDIN") as copy:
                copy.write(COPY_DATA)


def increment_counter(cluster, counter_id):
    try:
        with cluster.open_connection() as connection, connection.transaction():
            connection.execute(f"INSERT INTO counters VALUES ({counter_id}, 0) ON CONFLICT DO NOTHING")
            row_count = connection.execute(f"UPDATE counters SET total = total + 1 WHERE id = {counter_id}").rowcount
    except psycopg.errors.SerializationFailure:
        return
    committed_ids.append(counter_id)
    if row_count == 0:
        skipped_ids.append(counter_id)
        is_stopped.set()


with start_cluster(4, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE counters (id integer PRIMARY KEY, total integer) DISTRIBUTED BY (id)")
    connection.execute("CREATE TABLE events (source_id integer, note text) DISTRIBUTED BY (source_id)")
    with ThreadPoolExecutor(CLIENT_COUNT + 1) as executor:
        futures, deadline = [executor.submit(load_events, cluster)], time.monotonic() + DURATION_SECONDS
        for request_index in itertools.count():
            if is_stopped.wait(ID_INTERVAL_SECONDS / 4) or time.monotonic() > deadline:
                break
            futures.append(executor.submit(increment_counter, cluster, request_index // 4))
        is_stopped.set()
    for future in futures:
        future.result()
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    totals = collections.Counter(dict(connection.execute("SELECT id, total FROM counters").fetchall()))
    report_result(
        totals == collections.Counter(committed_ids),
        f"{len(committed_ids)} increments committed, and the counters sum to {totals.total()}; "
        f"UPDATE found no row after the INSERT of ids {skipped_ids}",
    )
