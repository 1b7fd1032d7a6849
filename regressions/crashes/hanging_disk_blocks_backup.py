"""BAK-1, BAK-3: one replica of each partition is enough for a backup, which survives a failed node.

Trigger: each fsync of one node blocks, as with a hanging disk or network file system, while that node still answers polls. The other
node has every partition. BACKUP neither uses it nor fails. With `--control` the node is paused instead.

Expected: the backup of 1,000 rows ends within TIMEOUT_SECONDS.
"""
import threading
import time

from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

TIMEOUT_SECONDS = 40

with start_isolated_cluster(2, 4, 1) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE events (id int PRIMARY KEY) DISTRIBUTED BY (id); INSERT INTO events SELECT generate_series(1, 1000)")
    if not cluster.wait_until_healthy():
        report_inconclusive("the replicas did not become current")
    node = cluster.nodes[0]
    timer = threading.Timer(TIMEOUT_SECONDS, connection.cancel)
    with cluster.pause_process(node) if IS_CONTROL else cluster.inject_system_calls(node, "fsync,fdatasync", "delay_enter=600s"):
        time.sleep(3)
        timer.start()
        outcome = execute_statement(connection, f"BACKUP TO '{cluster.directory}/backup'")
        timer.cancel()
    report_result(outcome == "committed", f"BACKUP: {outcome} (57014 is the cancellation after {TIMEOUT_SECONDS} s)")
