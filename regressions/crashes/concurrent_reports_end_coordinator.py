"""DL-7 ("No query exhausts a process"): a few concurrent ordinary reports must not end a process.

Clients of a read_only role repeat a join, list aggregates, a window and sorts on 2 million rows.
Each process has a heap of 1 GiB.

Expected: results, 53000 or 54000, and every process keeps running.
With the bug, the event loop fails to allocate a copy of a broadcast, which ends the coordinator.
--control uses one client.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, is_running, report_result, start_cluster

os.environ["COHASH_JAVA_OPTIONS"] = "-Dcohash.maxHeapMib=1024"
CLIENT_COUNT = 1 if IS_CONTROL else 14
TEST_SECONDS = 40
QUERIES = [
    "SELECT count(*) FROM sales a JOIN sales b ON a.code = b.code WHERE b.id < 600000",
    "SELECT customer_id % 50, string_agg(code, ',') FROM sales GROUP BY 1",
    "SELECT customer_id, array_agg(code) FROM sales GROUP BY 1",
    "SELECT * FROM sales WHERE id < 700000",
    "SELECT * FROM sales ORDER BY code LIMIT 400000",
    "SELECT max(position) FROM (SELECT rank() OVER (ORDER BY code) AS position FROM sales) ranks",
]


def list_exited_ids(processes):
    return [process["id"] for process in processes if not is_running(process)]


def run_client(cluster, query_index, deadline):
    outcomes = Counter()
    while time.monotonic() < deadline and not list_exited_ids(cluster.list_processes()):
        try:
            with cluster.open_connection(user="analyst", password="analyst-password") as connection:
                connection.execute("SET cohash.deadline = '25s'")
                connection.execute(QUERIES[query_index % len(QUERIES)])
                outcomes["answered"] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate or "connection lost"] += 1
            time.sleep(0.5)
        query_index += 1
    return outcomes


with start_cluster(2, 8) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("SET cohash.deadline = '60s'")
        connection.execute("CREATE TABLE sales (id bigint PRIMARY KEY, customer_id int, code text) DISTRIBUTED BY (id)")
        connection.execute(
            "INSERT INTO sales SELECT i, i % 100003, md5(i::text)"
            " FROM (SELECT a * 1000 + b AS i FROM generate_series(1, 2000) a, generate_series(0, 999) b) numbers"
        )
        connection.execute("CREATE ROLE analyst PASSWORD 'analyst-password' IN ROLE analysts")
    deadline = time.monotonic() + TEST_SECONDS
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        outcomes = sum(executor.map(lambda index: run_client(cluster, index, deadline), range(CLIENT_COUNT)), Counter())
    exited_ids = list_exited_ids(cluster.list_processes())
    for path in (cluster.directory / "logs").glob("*.log"):
        for line in path.read_text().partition("Terminating due")[2].splitlines()[:16]:
            print(path.name, line)
report_result(not exited_ids, f"outcomes: {dict(outcomes)}; processes that exited: {exited_ids}")
