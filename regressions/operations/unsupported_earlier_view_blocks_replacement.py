"""A view of 0.4.0 that now fails with 0A000 cannot be repaired by CREATE OR REPLACE, if the new query reads private data.

Promise (docs/sql.md): CREATE OR REPLACE VIEW replaces the query. The CHANGELOG says to compute random() in a WITH query.

Trigger: the view has random() in a subquery of a correlated subquery, which 0.5.0 refuses. `--control` has a constant there.

Expected: the replacement commits.
"""
import os

from harness import COHASH, IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

if "COHASH_FORMAT_4" not in os.environ:
    report_inconclusive("COHASH_FORMAT_4 is not set")

with start_cluster(2, 8, 1, "--max-heap", 1024, executable=os.environ["COHASH_FORMAT_4"]) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE pay (id int); REVOKE SELECT ON pay FROM PUBLIC")
        subquery = f"SELECT {'0.5::float8' if IS_CONTROL else 'random()'} AS weight FROM pay"
        connection.execute(f"CREATE VIEW weights AS SELECT (SELECT max(weight) FROM ({subquery}) w WHERE weight < p.id) AS weight FROM pay p")
        connection.execute("GRANT SELECT ON weights TO PUBLIC")
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start")
    outcome = execute_statement(cluster.open_connection(), "CREATE OR REPLACE VIEW weights AS SELECT id::float8 AS weight FROM pay")
report_result(outcome == "committed", f"the replacement ended with {outcome}")
