"""EXCH-6 (docs/joins.md): an exact query with a deadline of 20 s is answered while each partition has a healthy replica.

Of seven nodes, 0, 1 and 6 share partitions pairwise. The link between nodes 0 and 1 is cut, and so is that between 4 and 6.
Without nodes 0 and 4, the others reach each other and have a replica of every partition. Twelve joins run, up to three times.

Expected: every join is answered.
With the bug, a query that has omitted node 0 or 1 then omits both 4 and 6, and so needs nodes 0 and 1 again.
--control cuts only the link between nodes 0 and 1.
Needs root and nftables.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

ROW_COUNT, QUERY_COUNT, MAX_ROUND_COUNT = 5000, 12, 3
QUERY = "SELECT count(*) FROM sales a JOIN sales b ON a.reversed_id = b.reversed_id"


def run_query(cluster):
    with cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=20s") as connection:
        try:
            return connection.execute(QUERY).fetchone()[0]
        except psycopg.Error as error:
            return error.sqlstate


os.environ["JAVA_TOOL_OPTIONS"] = "-Dcohash.minShuffleRows=0"
with start_isolated_cluster(7, 14, 1) as cluster, cluster.open_connection() as admin, ThreadPoolExecutor(QUERY_COUNT) as executor:
    admin.execute("CREATE TABLE sales (id int, reversed_id int) DISTRIBUTED BY (id);"
                  f"INSERT INTO sales SELECT i, {ROW_COUNT} - i FROM generate_series(1, {ROW_COUNT}) i")
    replica_sets = {tuple(sorted(row[0])) for row in admin.execute("SELECT node_ids FROM cohash.partitions")}
    if replica_sets != {(0, 1), (0, 6), (1, 6), (2, 3), (4, 5)}:
        report_inconclusive(f"the replica sets are {replica_sets}")
    outcomes, nodes = [run_query(cluster)], cluster.nodes
    with cluster.cut_links([nodes[0]], [nodes[1]]), cluster.cut_links([nodes[4]], [] if IS_CONTROL else [nodes[6]]):
        time.sleep(2)
        for _ in range(MAX_ROUND_COUNT):
            if set(outcomes) == {ROW_COUNT}:
                outcomes += executor.map(run_query, [cluster] * QUERY_COUNT)
    report_result(set(outcomes) == {ROW_COUNT}, f"expected only {ROW_COUNT}; observed {outcomes}")
