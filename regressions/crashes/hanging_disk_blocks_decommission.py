"""FAIL-10a: a decommissioned node leaves cohash.nodes about 10 s after its last replica has moved, with its rows if it cannot write.

Trigger: each fsync of one node blocks while that node still answers polls, and the operator decommissions it. Its replicas move, but
the leader polls its purge without a limit. With `--control` the node is paused instead.

Expected: the node is no longer listed after TIMEOUT_SECONDS.
"""
import time

from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

TIMEOUT_SECONDS = 50

with start_isolated_cluster(3, 6, 1) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE events (id int PRIMARY KEY) DISTRIBUTED BY (id); INSERT INTO events SELECT generate_series(1, 1000)")
    if not cluster.wait_until_healthy():
        report_inconclusive("the replicas did not become current")
    node = cluster.nodes[0]
    with cluster.pause_process(node) if IS_CONTROL else cluster.inject_system_calls(node, "fsync,fdatasync", "delay_enter=600s"):
        time.sleep(3)
        connection.execute("DECOMMISSION NODE 0")
        end_time = time.monotonic() + TIMEOUT_SECONDS
        while (records := fetch_records(connection, "SELECT * FROM cohash.nodes WHERE node_id = 0")) and time.monotonic() < end_time:
            time.sleep(1)
    report_result(not records, f"rows of node 0 in cohash.nodes: {records}")
