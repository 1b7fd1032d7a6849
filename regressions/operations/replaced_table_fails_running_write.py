"""LOAD-5: a running UPDATE whose table is replaced gets 40001, which clients retry, and not 42P01.

One session updates `prices` in a loop, while another replaces that table in one transaction. The name exists at every version.

Expected: each UPDATE commits or gets 40001. --control replaces the rows with TRUNCATE.
"""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

CREATE_SQL = "CREATE TABLE prices (id integer PRIMARY KEY, amount integer)"
INSERT_SQL = "INSERT INTO prices SELECT n, n FROM generate_series(1, 50) n"
REPLACE_SQL = f"TRUNCATE prices; {INSERT_SQL}" if IS_CONTROL else f"DROP TABLE prices; {CREATE_SQL}; {INSERT_SQL}"
UPDATE_SQL = """UPDATE prices SET amount = amount + 1 WHERE id IN (
    WITH RECURSIVE chain (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM chain JOIN prices USING (id)) SELECT * FROM chain)"""
is_stopped, outcomes = threading.Event(), collections.Counter()


def run_updates(connection):
    while not is_stopped.is_set():
        try:
            connection.execute(UPDATE_SQL)
            outcomes["committed"] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate] += 1


with start_cluster() as cluster, ThreadPoolExecutor() as executor:
    admin = cluster.open_connection()
    admin.execute(f"{CREATE_SQL}; {INSERT_SQL}")
    executor.submit(run_updates, cluster.open_connection())
    try:
        for _ in range(10):
            time.sleep(0.5)
            admin.execute(REPLACE_SQL)
    finally:
        is_stopped.set()
    executor.shutdown()
    report_result(set(outcomes) <= {"committed", "40001"}, f"outcomes of the UPDATE: {dict(outcomes)}")
