"""FAIL-1, FAIL-4: a batch that checks no keys on nodes that are down is acknowledged once it is on two nodes.

Three of five nodes are killed. A client inserts into a replicated table, which both other nodes have.

Expected: the INSERT succeeds.
With the bug, it commits and is visible, but the client waits 60 s and gets 08007.
--control kills only two nodes.
"""
import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

with start_cluster(5, 10, 1) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE prices (id integer) DISTRIBUTED REPLICATED")
    connection.execute("INSERT INTO prices VALUES (1)")
    for node in cluster.list_processes("node")[:2 if IS_CONTROL else 3]:
        cluster.kill_process(node)
    start_time = time.monotonic()
    try:
        connection.execute("INSERT INTO prices VALUES (2)")
        outcome = "acknowledged"
    except psycopg.Error as error:
        outcome = f"{error.sqlstate}: {error.diag.message_primary}"
    elapsed_seconds = time.monotonic() - start_time
    record = fetch_records(connection, "SELECT count(*) FROM prices")[0]
    report_result(outcome == "acknowledged",
                  f"{outcome} after {elapsed_seconds:.0f} s; the count is {record['count']}, {record['_answer']}")
