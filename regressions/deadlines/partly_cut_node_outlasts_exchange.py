"""EXCH-6 (docs/joins.md): an exact query with a deadline of 20 s is answered while each partition has a healthy replica.

One of eight nodes is cut off from three others. The coordinator reaches all nodes, and the other seven, which have a replica
of every partition, reach each other. Twelve joins run through exchanges, up to twice.

Expected: every join is answered.
With the bug, each attempt waits 8 s for the stream, and then gives up a receiver that lacks rows instead of the node that
could not send them. A query that gives up the three healthy nodes in turn gets 53000. That is about every sixth.
--control cuts the node off from the coordinator too.
Needs root and nftables.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, report_result
from isolated_cluster import start_isolated_cluster

ROW_COUNT, QUERY_COUNT, MAX_ROUND_COUNT = 5000, 12, 2
QUERY = "SELECT count(*) FROM sales a JOIN sales b ON a.reversed_id = b.reversed_id"


def run_query(cluster):
    with cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=20s") as connection:
        try:
            return connection.execute(QUERY).fetchone()[0]
        except psycopg.Error as error:
            return error.sqlstate


os.environ["JAVA_TOOL_OPTIONS"] = "-Dcohash.minShuffleRows=0"
with start_isolated_cluster(8, 16, 1) as cluster, ThreadPoolExecutor(QUERY_COUNT) as executor:
    cluster.open_connection().execute("CREATE TABLE sales (id int, reversed_id int) DISTRIBUTED BY (id);"
                                      f"INSERT INTO sales SELECT i, {ROW_COUNT} - i FROM generate_series(1, {ROW_COUNT}) i")
    outcomes = [run_query(cluster)]
    with cluster.cut_links(cluster.nodes[:1], cluster.nodes[2::2] + (cluster.coordinators if IS_CONTROL else [])):
        time.sleep(2)
        for _ in range(MAX_ROUND_COUNT):
            if set(outcomes) == {ROW_COUNT}:
                outcomes += executor.map(run_query, [cluster] * QUERY_COUNT)
    report_result(set(outcomes) == {ROW_COUNT}, f"expected only {ROW_COUNT}; observed {outcomes}")
