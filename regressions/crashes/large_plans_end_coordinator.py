"""DL-7 ("No query exhausts a process"): concurrent queries with large plans must not end a coordinator.

A read_only role sends 16 queries at a time. Each has under 1 kB of text, and constants that fold to a
plan of about 28 MB, which is within the limit on a broadcast. Each process has a heap of 1 GiB.

Expected: results, 53000 or 54000, and every process keeps running.
With the bug, the event loop encodes each plan for each node outside the memory pool, and fails.
--control uses constants of 1,000 characters.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, is_running, report_result, start_cluster

os.environ["COHASH_JAVA_OPTIONS"] = "-Dcohash.maxHeapMib=1024"
CLIENT_COUNT = 16
QUERY_COUNT = 32
TEST_SECONDS = 40
CONSTANT_LENGTH = 1_000 if IS_CONTROL else 1_000_000


def run_query(cluster, query_index):
    condition = " OR ".join(
        f"id::text || '{index}' = repeat('x', {CONSTANT_LENGTH}) || '{query_index}'" for index in range(14)
    )
    try:
        with cluster.open_connection(user="analyst", password="analyst-password") as connection:
            connection.execute("SET cohash.deadline = '20s'")
            connection.execute(f"SELECT count(*) FROM numbers WHERE {condition}")
            return "answered"
    except psycopg.Error as error:
        return f"{error.sqlstate} {str(error)[:30]}"


with start_cluster(2, 8) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE numbers (id integer PRIMARY KEY) DISTRIBUTED BY (id)")
        connection.execute("INSERT INTO numbers SELECT generate_series(1, 20000)")
        connection.execute("CREATE ROLE analyst PASSWORD 'analyst-password' IN ROLE analysts")
    outcomes, exited_ids = Counter(), []
    deadline = time.monotonic() + TEST_SECONDS
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        while not exited_ids and time.monotonic() < deadline:
            outcomes.update(executor.map(lambda index: run_query(cluster, index), range(QUERY_COUNT)))
            exited_ids = [process["id"] for process in cluster.list_processes() if not is_running(process)]
    for path in (cluster.directory / "logs").glob("*.log"):
        print(*path.read_text().partition("Terminating due")[2].splitlines()[:14], sep="\n", end="")
report_result(not exited_ids, f"\noutcomes: {dict(outcomes)}; processes that exited: {exited_ids}")
