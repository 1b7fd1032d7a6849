"""SYS-5 (docs/operations.md, "To change addresses"): "Restart the coordinators one at a time, before or after the nodes."
"Queries and loads continue during the changes below."

Another trigger of readdressed_nodes_refuse_coordinators.py. The nodes restart first with the new list, one at a time, and
have the default --port of 0, which binds any free port.

Expected: after each restart of a node, every partition is healthy within 20 s. At the end, an exact query is answered.
With the bug, a restarted node registers only at the new address, where nothing runs yet, so no node is reachable.
--control restarts the nodes with the previous list.
"""

from harness import IS_CONTROL, execute_statement, report_result
from isolated_cluster import start_isolated_cluster

TIMEOUT_SECONDS = 20
PORT_OFFSET = 0 if IS_CONTROL else 100

with start_isolated_cluster(2, 4, 1) as cluster, cluster.open_connection(options="-c cohash.answer_mode=exact") as connection:
    connection.execute("CREATE TABLE sales AS SELECT id FROM generate_series(1, 100) id")
    cluster.coordinator_ports[0] += PORT_OFFSET
    health_results = []
    for index in cluster.nodes:
        cluster.kill_process(index)
        cluster.start_process(index, port=0)
        health_results.append(cluster.wait_until_healthy(TIMEOUT_SECONDS))
    connection.execute("SET cohash.deadline = '10s'")
    outcome = execute_statement(connection, "SELECT sum(id % 7) FROM sales")
    report_result(all(health_results) and outcome == "committed",
                  f"expected a healthy cluster after each restart, and an exact answer; observed healthy: {health_results}, query: {outcome}")
