"""STO-1a: existing roles keep their access after an upgrade.

Release 0.3.0 stores any text as a role's search_path. Here the list ends with a comma.

Expected: after the upgrade, the role reads its table, or can at least change its own default.
With the bug, both statements fail with XX000.
--control stores the list without that comma.
"""

import os

from harness import COHASH, IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

if not (previous_release := os.environ.get("COHASH_FORMAT_3")):
    report_inconclusive("COHASH_FORMAT_3 is not set")
QUERY = "SELECT count(*) FROM sales"
CREDENTIALS = {"user": "maria", "password": "secret", "options": "-c cohash.deadline=30s"}

with start_cluster(2, 4, 1, executable=previous_release) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        connection.execute("CREATE ROLE maria PASSWORD 'secret'")
        connection.execute(f"ALTER ROLE maria SET search_path = 'public{'' if IS_CONTROL else ','}'")
    with cluster.open_connection(**CREDENTIALS) as connection:
        if (outcome := execute_statement(connection, QUERY)) != "committed":
            report_inconclusive(f"the query failed with {outcome} before the upgrade")
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start", "--max-heap", 512)
    with cluster.open_connection(**CREDENTIALS) as connection:
        outcomes = [execute_statement(connection, sql) for sql in (QUERY, "ALTER ROLE maria RESET search_path")]
report_result("committed" in outcomes and "XX000" not in outcomes, f"the query and the reset ended with {outcomes}")
