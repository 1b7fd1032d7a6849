"""SYS-3 (docs/operations.md): "Running nodes learn the new address by themselves, and remember it until their own list changes."
"A node with an empty directory needs at least one member in its own list."

Trigger: a node with the default --port lists only coordinator 0, which is not the leader and has no clients. That coordinator
is dropped. The node then restarts with its disk and the same command line.

Expected: every partition is healthy again within 20 s.
With the bug, the node stores addresses only from a poll by coordinator 0, which sends none. It never registers its new port.
--control sends one INSERT through coordinator 0, which then polls the node.
"""

import time

from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import FIRST_RPC_PORT, start_isolated_cluster

TIMEOUT_SECONDS = 20
NODE_ADDRESS_LIST = f"127.0.0.1:{FIRST_RPC_PORT}"
INSERT = "INSERT INTO sales SELECT generate_series(1, 100)"

with start_isolated_cluster(2, 4, 3) as cluster, cluster.open_connection(1) as connection:
    connection.execute("CREATE TABLE sales AS SELECT id FROM generate_series(1, 100) id")
    # The others elect a leader, if coordinator 0 was the leader.
    cluster.kill_process(0)
    connection.execute(INSERT)
    cluster.start_process(0)
    if not cluster.wait_until_healthy():
        report_inconclusive("coordinator 0 did not rejoin")
    node_index = cluster.nodes[0]
    cluster.kill_process(node_index, wipe=True)
    cluster.start_process(node_index, NODE_ADDRESS_LIST, port=0)
    # A health check makes its coordinator poll the nodes.
    if not cluster.wait_until_healthy(coordinators=[1]):
        report_inconclusive(f"the node did not join through {NODE_ADDRESS_LIST}")
    with cluster.open_connection(0 if IS_CONTROL else 1) as writer:
        writer.execute(INSERT)
    time.sleep(5)
    connection.execute("ALTER SYSTEM DROP COORDINATOR 0")
    cluster.kill_process(0, wipe=True)
    connection.execute(INSERT)

    cluster.kill_process(node_index)
    cluster.start_process(node_index, NODE_ADDRESS_LIST, port=0)
    is_healthy = cluster.wait_until_healthy(TIMEOUT_SECONDS, [1])
    outcome = execute_statement(connection, INSERT) if is_healthy else "not sent"
    report_result(is_healthy and outcome == "committed",
                  f"expected a healthy cluster and a committed INSERT; observed healthy: {is_healthy}, INSERT: {outcome}")
