"""BAK-6a: a purge fails with 55000 unless every node can write.

Trigger: each fsync of one node blocks while that node still answers polls. One purge starts while every replica is current, and waits
for that node's job. Another follows a DELETE, and waits for that node to apply it. With `--control` the node is paused instead.

Expected: both fail with 55000 within TIMEOUT_SECONDS.
"""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

TIMEOUT_SECONDS = 120


def run_purge(cluster):
    with cluster.open_connection() as connection:
        timer = threading.Timer(TIMEOUT_SECONDS, connection.cancel)
        timer.start()
        outcome = execute_statement(connection, "PURGE DELETED ROWS")
        timer.cancel()
        return outcome


with start_isolated_cluster(3, 6, 1) as cluster, cluster.open_connection() as connection, ThreadPoolExecutor() as executor:
    connection.execute("CREATE TABLE events (id int PRIMARY KEY) DISTRIBUTED BY (id); INSERT INTO events SELECT generate_series(1, 1000)")
    connection.execute("DELETE FROM events WHERE id <= 100")
    if not cluster.wait_until_healthy():
        report_inconclusive("the replicas did not become current")
    node = cluster.nodes[0]
    with cluster.pause_process(node) if IS_CONTROL else cluster.inject_system_calls(node, "fsync,fdatasync", "delay_enter=600s"):
        time.sleep(3)
        first_purge = executor.submit(run_purge, cluster)
        time.sleep(3)
        connection.execute("DELETE FROM events WHERE id <= 200")
        outcomes = [run_purge(cluster), first_purge.result()]
    report_result(outcomes == ["55000"] * 2, f"PURGE: {outcomes} (57014 is the cancellation after {TIMEOUT_SECONDS} s)")
