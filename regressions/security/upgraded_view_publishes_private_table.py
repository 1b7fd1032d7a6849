"""A view with the automatic grant of release 0.5.0 publishes a private table that its replacement reads.

Promise (docs/privileges.md): such a view, and the views over it, lose that grant.

Trigger: after the upgrade, SELECT on the view's table is revoked from PUBLIC. A transaction replaces the view by a query of a
private table, and another session creates a view over it before the commit. `--control` omits the revocation and the other session.

Expected: a role without grants gets 42501 from each view.
"""
import os

from harness import COHASH, IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

if not (previous_release := os.environ.get("COHASH_FORMAT_5")):
    report_inconclusive("COHASH_FORMAT_5 is not set")

with start_cluster(2, 4, 1, "--max-heap", 512, executable=previous_release) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("""
            CREATE ROLE outsider; CREATE SCHEMA finance; CREATE TABLE finance.costs (amount integer);
            CREATE TABLE prices (amount integer); CREATE VIEW amounts AS TABLE prices; CREATE VIEW earlier_copy AS TABLE amounts""")
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start", "--max-heap", 512)
    replacer, creator, outsider = (cluster.open_connection(options="-c cohash.deadline=30s") for _ in range(3))
    outsider.execute("SET ROLE outsider")
    view_names = ["amounts", "earlier_copy"]
    if any(execute_statement(outsider, f"TABLE {name}") != "committed" for name in view_names):
        report_inconclusive("a view is not readable before the trigger")
    if not IS_CONTROL:
        replacer.execute("REVOKE SELECT ON prices FROM PUBLIC")
    replacer.execute("BEGIN; CREATE OR REPLACE VIEW amounts AS TABLE finance.costs")
    if not IS_CONTROL:
        creator.execute("CREATE VIEW concurrent_copy AS TABLE amounts")
        view_names.append("concurrent_copy")
    replacer.execute("COMMIT")
    outcomes = {name: execute_statement(outsider, f"TABLE {name}") for name in view_names}

report_result(set(outcomes.values()) == {"42501"}, f"expected: 42501 from each view; observed: {outcomes}")
