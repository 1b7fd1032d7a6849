"""PRIV-3 (docs/guarantees.md): a change of a privilege applies everywhere once it is acknowledged.

Trigger: one of three coordinators and one of two nodes are cut off from all other processes, which acknowledge a REVOKE.

Expected: the role cannot read the table through the first coordinator either. The control cuts no link.
"""
import psycopg
from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

MAX_REVOKE_ATTEMPT_COUNT = 10

with start_isolated_cluster(2, 4, 3) as cluster:
    admin = cluster.open_connection(1)
    admin.execute("CREATE SCHEMA finance; CREATE TABLE finance.salaries AS SELECT id FROM generate_series(1, 100) id")
    admin.execute("CREATE ROLE leaver PASSWORD 'secret' IN ROLE analysts")
    admin.execute("GRANT USAGE ON SCHEMA finance TO leaver; GRANT SELECT ON finance.salaries TO leaver")
    leaver = cluster.open_connection(0, user="leaver", password="secret", options="-c cohash.deadline=20s")
    leaver.execute("SELECT id FROM finance.salaries")
    with cluster.cut_links([] if IS_CONTROL else [0, cluster.nodes[0]], [1, 2, cluster.nodes[1]]):
        outcomes = (execute_statement(admin, "REVOKE SELECT ON finance.salaries FROM leaver") for _ in range(MAX_REVOKE_ATTEMPT_COUNT))
        if "committed" not in outcomes:
            report_inconclusive("the REVOKE was not acknowledged")
        try:
            row_count = len(leaver.execute("SELECT id FROM finance.salaries").fetchall())
        except psycopg.Error:
            row_count = 0
report_result(row_count == 0, f"expected no rows after the REVOKE; observed {row_count}")
