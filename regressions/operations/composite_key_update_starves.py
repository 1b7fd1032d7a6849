"""LOAD-5: an UPDATE of old rows commits while a feed inserts rows with other primary keys.

The key is (store_id, sale_id). Three clients insert new sales of store 1, and one UPDATE corrects 20,000 old ones.

Expected: the UPDATE commits within 20 attempts, since no batch writes its keys. With the bug, every attempt gets 40001,
because conflicts are decided on the first key column alone. With --control, the key is (sale_id, store_id).
"""

import itertools
import threading
import time

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

MAX_ATTEMPT_COUNT, CLIENT_COUNT, OLD_ROW_COUNT = 20, 3, 20_000
PRIMARY_KEY = "sale_id, store_id" if IS_CONTROL else "store_id, sale_id"
is_stopped, sale_ids = threading.Event(), itertools.count(OLD_ROW_COUNT + 1)


def insert_sales(cluster):
    with cluster.open_connection() as connection:
        while not is_stopped.is_set():
            connection.execute(f"INSERT INTO sales VALUES (1, {next(sale_ids)}, 0)")


def update_sales(connection):
    try:
        connection.execute(f"UPDATE sales SET units = 1 WHERE store_id = 1 AND sale_id <= {OLD_ROW_COUNT}")
        return True
    except psycopg.errors.SerializationFailure:
        return False


with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute(f"""
        CREATE TABLE sales (store_id integer, sale_id bigint, units integer, PRIMARY KEY ({PRIMARY_KEY}));
        INSERT INTO sales SELECT 1, sale_id, 0 FROM generate_series(1, {OLD_ROW_COUNT}) sale_id""")
    clients = [threading.Thread(target=insert_sales, args=(cluster,)) for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
    try:
        time.sleep(2)
        is_committed = any(update_sales(connection) for _ in range(MAX_ATTEMPT_COUNT))
    finally:
        is_stopped.set()
        for client in clients:
            client.join()
    report_result(is_committed, "the UPDATE committed" if is_committed else f"40001 in {MAX_ATTEMPT_COUNT} attempts")
