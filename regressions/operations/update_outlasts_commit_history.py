"""LOAD-5: 40001 has only the listed causes, and batches of other keys are not among them.

A transaction updates one row of `prices`. Before its COMMIT, 1,040 batches insert other keys into that table.

Expected: the UPDATE commits. With the bug it fails with 40001, as does every transaction that lasts as long.
--control commits 1,000 batches.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

SESSION_COUNT, BATCH_COUNT = 8, 1000 if IS_CONTROL else 1040


def insert_prices(cluster, session_index):
    with cluster.open_connection() as connection:
        for price_id in range(session_index, BATCH_COUNT, SESSION_COUNT):
            connection.execute("INSERT INTO prices VALUES (%s, 0)", [price_id])


with start_cluster() as cluster, ThreadPoolExecutor(SESSION_COUNT) as executor:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE prices (price_id bigint PRIMARY KEY, amount bigint) DISTRIBUTED BY (price_id)")
    connection.execute("INSERT INTO prices VALUES (-1, 10)")
    connection.execute("BEGIN; UPDATE prices SET amount = 11 WHERE price_id = -1")
    list(executor.map(insert_prices, [cluster] * SESSION_COUNT, range(SESSION_COUNT)))
    try:
        outcome = connection.execute("COMMIT").statusmessage
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {error.diag.message_primary}"
    report_result(outcome == "COMMIT", f"after {BATCH_COUNT} batches of other keys: {outcome}")
