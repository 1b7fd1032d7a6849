"""SYS-5 (docs/operations.md, "To change addresses"): "Queries and loads continue during the changes below."

Trigger: the coordinator's address changes, and the nodes are the first processes that restart with the new list, one at
a time. The coordinator still runs at its previous address.

Expected: after each restart of a node, an INSERT commits and every partition is healthy within 20 s.
With the bug, a restarted node refuses the coordinator's polls as those of a copied cluster.
--control restarts the nodes with the previous list.
"""

from harness import IS_CONTROL, execute_statement, report_result
from isolated_cluster import start_isolated_cluster

TIMEOUT_SECONDS = 20
PORT_OFFSET = 0 if IS_CONTROL else 100

with start_isolated_cluster(2, 4, 1) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales AS SELECT id FROM generate_series(1, 100) id")
    cluster.coordinator_ports[0] += PORT_OFFSET
    for index in cluster.nodes:
        cluster.kill_process(index)
        cluster.start_process(index)
        is_healthy = cluster.wait_until_healthy(TIMEOUT_SECONDS)
        outcome = execute_statement(connection, "INSERT INTO sales SELECT generate_series(1, 100)")
        if not is_healthy or outcome != "committed":
            break
    refusal_count = sum(path.read_text().count("Refused a poll") for path in cluster.directory.glob("node-*.log"))
    report_result(is_healthy and outcome == "committed",
                  f"expected a healthy cluster and a committed INSERT after the restart of {cluster.get_name(index)}; "
                  f"observed healthy: {is_healthy}, INSERT: {outcome}, nodes that refused a poll: {refusal_count}")
