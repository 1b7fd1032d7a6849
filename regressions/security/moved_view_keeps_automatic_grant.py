"""PRIV-4 (docs/privileges.md): a view loses its automatic grant if its replacement reads a table that PUBLIC cannot.

Trigger: release 0.4.0, which does not record the origin of a grant, creates a view in public and moves it to another schema.
After the upgrade, the view is replaced by a query of a private table.
--control leaves the view in public.
"""

import os

from harness import COHASH, IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

if not (previous_release := os.environ.get("COHASH_FORMAT_4")):
    report_inconclusive("COHASH_FORMAT_4 is not set")
VIEW_NAME = "public.amounts" if IS_CONTROL else "reports.amounts"

with start_cluster(2, 4, 1, executable=previous_release) as cluster:
    with cluster.open_connection() as admin:
        admin.execute("""
            CREATE ROLE outsider; CREATE SCHEMA finance; CREATE SCHEMA reports; GRANT USAGE ON SCHEMA reports TO PUBLIC;
            CREATE TABLE prices (amount integer); CREATE TABLE finance.costs (amount integer);
            CREATE VIEW amounts AS TABLE prices""")
        if not IS_CONTROL:
            admin.execute("ALTER VIEW amounts SET SCHEMA reports")
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start", "--max-heap", 512)
    with cluster.open_connection() as admin:
        admin.execute(f"CREATE OR REPLACE VIEW {VIEW_NAME} AS TABLE finance.costs")
        admin.execute("SET ROLE outsider")
        outcome = execute_statement(admin, f"TABLE {VIEW_NAME}")
report_result(outcome == "42501", f"expected: 42501; observed: {outcome}")
