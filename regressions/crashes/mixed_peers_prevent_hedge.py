"""A large write waits for a hanging disk without a hedge if the job's partitions have different other replicas.

Promise: when a node's disk fails or is slow, "loads continue, provided that the other replicas are healthy"
(docs/operations.md, "A node's disk fails"). Another trigger of returned_replica_is_not_hedged.py.
Trigger: each fsync of node 0 blocks. Nodes 1 and 2, each of which shares some partitions with it, are paused
when an INSERT ... SELECT begins, and resume 3 s later.
--control resumes both nodes before the statement.
"""
import threading
import time

from harness import IS_CONTROL, copy_rows, execute_statement, report_result
from isolated_cluster import start_isolated_cluster

ROW_COUNT, TIMEOUT_SECONDS = 120_000, 90
with start_isolated_cluster(3, 6, 1) as cluster, cluster.open_connection() as connection:
    for table in ("source", "target"):
        connection.execute(f"CREATE TABLE {table} (id int) DISTRIBUTED BY (id)")
    copy_rows(connection, "source", ((key,) for key in range(ROW_COUNT)))
    cluster.wait_until_healthy()
    outcomes = []
    thread = threading.Thread(
        target=lambda: outcomes.append(execute_statement(connection, "INSERT INTO target TABLE source")), daemon=True
    )
    with cluster.inject_system_calls(cluster.nodes[0], "fsync,fdatasync", "delay_enter=600s"):
        with cluster.pause_process(cluster.nodes[1]), cluster.pause_process(cluster.nodes[2]):
            time.sleep(5)
            if not IS_CONTROL:
                thread.start()
                time.sleep(3)
        if IS_CONTROL:
            time.sleep(5)
            thread.start()
        thread.join(TIMEOUT_SECONDS)
        outcome = outcomes[0] if outcomes else "still running"
    thread.join(30)
    report_result(outcome == "committed", f"expected: committed within {TIMEOUT_SECONDS} s after nodes 1 and 2 resumed; observed: {outcome}")
