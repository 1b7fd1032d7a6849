"""A view of 0.4.0 whose text no longer binds cannot be repaired by CREATE OR REPLACE, if the new query reads private data.

Promise (docs/sql.md): CREATE OR REPLACE VIEW replaces the query. Release 0.4.0 did not bind the earlier one.

Trigger: the view's regclass constant names a table that is dropped. `--control` keeps the table.

Expected: the replacement commits.
"""
import os

from harness import COHASH, IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

if "COHASH_FORMAT_4" not in os.environ:
    report_inconclusive("COHASH_FORMAT_4 is not set")

with start_cluster(2, 8, 1, "--max-heap", 1024, executable=os.environ["COHASH_FORMAT_4"]) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE staging (id int); CREATE TABLE pay (name text); REVOKE SELECT ON pay FROM PUBLIC")
        connection.execute("CREATE VIEW names AS SELECT 'staging'::regclass::text AS name")
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start")
    connection = cluster.open_connection()
    if not IS_CONTROL:
        connection.execute("DROP TABLE staging")
    outcome = execute_statement(connection, "CREATE OR REPLACE VIEW names AS SELECT name FROM pay")
report_result(outcome == "committed", f"the replacement ended with {outcome}")
