"""SYS-3 (docs/operations.md): "Running nodes learn the new address by themselves, and remember it until their own list changes."

Trigger: the coordinators list each other by IP address, and a node lists only coordinator 0, by its host name. That
coordinator is dropped. The node then restarts with its disk, its port and the same list.

Expected: every partition is healthy again within 20 s, and an INSERT commits.
With the bug, the node has stored no address, and refuses the polls of both members as those of a copied cluster.
--control lists coordinator 0 by its IP address.
"""

from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import FIRST_RPC_PORT, start_isolated_cluster

TIMEOUT_SECONDS = 20
NODE_ADDRESS_LIST = f"{'127.0.0.1' if IS_CONTROL else 'localhost'}:{FIRST_RPC_PORT}"

with start_isolated_cluster(2, 4, 3) as cluster, cluster.open_connection(1) as connection:
    node_index = cluster.nodes[0]
    cluster.kill_process(node_index, wipe=True)
    cluster.start_process(node_index, NODE_ADDRESS_LIST)
    connection.execute("CREATE TABLE sales AS SELECT id FROM generate_series(1, 100) id")
    if not cluster.wait_until_healthy():
        report_inconclusive(f"the node did not join through {NODE_ADDRESS_LIST}")
    connection.execute("ALTER SYSTEM DROP COORDINATOR 0")
    cluster.kill_process(0, wipe=True)
    connection.execute("INSERT INTO sales SELECT generate_series(1, 100)")

    cluster.kill_process(node_index)
    cluster.start_process(node_index, NODE_ADDRESS_LIST)
    is_healthy = cluster.wait_until_healthy(TIMEOUT_SECONDS, [1, 2])
    outcome = execute_statement(connection, "INSERT INTO sales SELECT generate_series(1, 100)") if is_healthy else "not sent"
    refusal_count = (cluster.directory / "node-0.log").read_text().count("Refused a poll")
    report_result(is_healthy and outcome == "committed",
                  f"expected a healthy cluster and a committed INSERT; "
                  f"observed healthy: {is_healthy}, INSERT: {outcome}, refused coordinators: {refusal_count}")
