"""SYS-3: a node that starts with an empty directory rejoins and is refilled, whatever privileges were revoked earlier.

Trigger: 16,400 times, a table loses all privileges of 70 roles. Then one node restarts with an empty directory.

Expected: the cluster is healthy within 30 s. With the bug, the node's first assignment has all of those revocations, and
never arrives. --control uses one role.
"""

from harness import IS_CONTROL, report_result
from isolated_cluster import start_isolated_cluster

ROLE_NAMES = [f"role_{index}" for index in range(1 if IS_CONTROL else 70)]
TABLE_COUNT, REPETITION_COUNT, TIMEOUT_SECONDS = 200, 82, 30

with start_isolated_cluster(2, 4, 1) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '1min'; CREATE SCHEMA finance")
    connection.execute(";".join(f"CREATE ROLE {name}" for name in ROLE_NAMES))
    connection.execute(";".join(f"CREATE TABLE finance.table_{index} (id integer) DISTRIBUTED BY (id)" for index in range(TABLE_COUNT)))
    for _ in range(REPETITION_COUNT):
        connection.execute(f"GRANT ALL ON ALL TABLES IN SCHEMA finance TO {', '.join(ROLE_NAMES)}")
        connection.execute(f"REVOKE ALL ON ALL TABLES IN SCHEMA finance FROM {', '.join(ROLE_NAMES)}")
    cluster.kill_process(cluster.nodes[0], wipe=True)
    cluster.start_process(cluster.nodes[0])
    is_healthy = cluster.wait_until_healthy(TIMEOUT_SECONDS)
report_result(is_healthy, f"expected a healthy cluster within {TIMEOUT_SECONDS} s; observed healthy: {is_healthy}")
