"""A replaced view keeps its automatic grant if PUBLIC has since lost access to the table of its earlier definition.

Promise (docs/privileges.md): if CREATE OR REPLACE VIEW adds a table that PUBLIC cannot read, the view loses the automatic grant.
Trigger: the view was created over a public table. SELECT on that table is revoked from PUBLIC, and the view is then
replaced by a query of a private schema. Nobody runs GRANT.
--control revokes nothing.
"""
from harness import IS_CONTROL, execute_statement, report_result, start_cluster

with start_cluster(2, 4) as cluster:
    admin, outsider = cluster.open_connection(), cluster.open_connection()
    admin.execute("""
        CREATE ROLE outsider; CREATE SCHEMA finance;
        CREATE TABLE finance.costs (cost integer); INSERT INTO finance.costs VALUES (555);
        CREATE TABLE prices (price integer); CREATE VIEW amounts AS SELECT price AS amount FROM prices""")
    if not IS_CONTROL:
        admin.execute("REVOKE SELECT ON prices FROM PUBLIC")
    admin.execute("CREATE OR REPLACE VIEW amounts AS SELECT cost AS amount FROM finance.costs")
    outsider.execute("SET ROLE outsider")
    outcome = execute_statement(outsider, "TABLE amounts")
    observation = outsider.execute("TABLE amounts").fetchall() if outcome == "committed" else outcome
report_result(outcome == "42501", f"expected 42501 for a role without grants; observed {observation}")
