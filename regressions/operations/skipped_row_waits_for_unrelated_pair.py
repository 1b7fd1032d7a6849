"""FAIL-4: with a pair down, only a batch that checks keys in the pair's partitions fails.

A pair of nodes is killed just after a batch is acknowledged, as any outage during a feed is. Then ON CONFLICT DO NOTHING
skips a row whose two replicas are both up.

Expected: it succeeds at once. With the bug, it waits 60 s and fails with 40001, for as long as the pair is down.
--replicated skips a row of a replicated table, which is on all six surviving nodes.
--control kills the pair 5 s after the acknowledgement.
"""

import os
import signal
import sys
import time

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster(8, 16) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE customers (id integer PRIMARY KEY) DISTRIBUTED BY (id)")
    connection.execute("CREATE TABLE regions (id integer PRIMARY KEY) DISTRIBUTED REPLICATED")
    cluster.run_command("wait")
    node_ids = connection.execute("SELECT node_ids FROM cohash.partitions WHERE partition_index = 0").fetchone()[0]
    pair = [cluster.list_processes("node")[node_id] for node_id in node_ids]
    # A warm commit is short, so the leader rarely releases its deltas before the kill.
    for batch_index in range(1, 11):
        connection.execute(f"INSERT INTO customers SELECT {batch_index * 1000} + id FROM generate_series(1, 200) id")
    connection.execute("INSERT INTO regions VALUES (1); INSERT INTO customers SELECT generate_series(1, 200)")
    time.sleep(5 if IS_CONTROL else 0)
    for node in pair:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(3)
    available_key = connection.execute("SELECT id FROM customers WHERE id <= 200").fetchone()[0]
    target = "regions VALUES (1), (2)" if "--replicated" in sys.argv else f"customers VALUES ({available_key})"
    start_time = time.monotonic()
    try:
        status = connection.execute(f"INSERT INTO {target} ON CONFLICT DO NOTHING").statusmessage
    except psycopg.Error as error:
        report_result(
            False, f"{error.sqlstate} after {time.monotonic() - start_time:.1f} s: {error.diag.message_primary}"
        )
    report_result(True, f"{status} after {time.monotonic() - start_time:.1f} s")
