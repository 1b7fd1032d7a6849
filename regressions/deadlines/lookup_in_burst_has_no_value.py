"""P3: under overload, a lookup of one key in bucketed partitions is answered with a row of NULLs.

A first wave reads 1/32 of the buckets of the only relevant partition, although all of them would
give the exact answer. 150 connections alternate a lookup with a large grouping for 8 s.
Expected: at least 95% of the lookups have a value. --control uses 2 connections. Run on 3 cores.
"""
import concurrent.futures
import os
import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

os.environ["COHASH_JAVA_OPTIONS"] = "-Dcohash.maxHeapMib=1024 -Dcohash.minBucketedRowCount=500"

CLIENT_COUNT = 2 if IS_CONTROL else 150
GROUPING = "SELECT product_id, sum(amount) FROM lines WHERE amount > {} GROUP BY 1 ORDER BY 2 DESC LIMIT 10"
LOOKUP = "SELECT sum(amount) AS total FROM lines WHERE customer_id = {}"


def collect_lookup_totals(connection: psycopg.Connection, customer_id: int) -> list[int | None]:
    """Returns the total of each lookup that was not refused."""
    totals = []
    end_time = time.monotonic() + 8
    while time.monotonic() < end_time:
        try:
            connection.execute(GROUPING.format(customer_id))
            totals.append(fetch_records(connection, LOOKUP.format(customer_id))[0]["total"])
        except psycopg.errors.InsufficientResources:
            time.sleep(0.2)
    return totals


with start_cluster(4, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE lines (customer_id bigint, product_id int, amount int) DISTRIBUTED BY (customer_id)")
    connection.execute("INSERT INTO lines SELECT i % 10000, i % 30011, 100 + i * 7919 % 99991 FROM"
                       " (SELECT a * 1000::bigint + b AS i FROM generate_series(1, 400) a, generate_series(0, 999) b) s")
    for index in range(20):
        connection.execute(GROUPING.format(index))
        connection.execute(LOOKUP.format(index))
    connections = [cluster.open_connection() for _ in range(CLIENT_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        totals = [total for client_totals in executor.map(collect_lookup_totals, connections, range(CLIENT_COUNT))
                  for total in client_totals]
if not totals:
    report_inconclusive("every lookup was refused")
null_count = totals.count(None)
report_result(null_count <= 0.05 * len(totals), f"{null_count} of {len(totals)} answered lookups had no value")
