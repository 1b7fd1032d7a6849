"""PRIV-7 and SEC-4 (docs/privileges.md, "Differences from PostgreSQL"; docs/security.md, "When a change takes effect"):
a transaction's commit checks the privileges of its writes again.

Trigger: a role deletes the rows of a table in an open transaction. An admin revokes its USAGE on the schema, which the
DELETE needed. The role's COMMIT then succeeds, and the rows are gone.
--control revokes DELETE on the table instead.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    admin.execute("""
        CREATE ROLE contractor PASSWORD 'secret';
        CREATE SCHEMA finance;
        CREATE TABLE finance.costs (product_id integer PRIMARY KEY);
        GRANT USAGE ON SCHEMA finance TO contractor;
        GRANT DELETE ON finance.costs TO contractor""")
    admin.execute("INSERT INTO finance.costs VALUES (1), (2), (3)")

    with cluster.open_connection(user="contractor", password="secret") as contractor:
        contractor.execute("BEGIN")
        contractor.execute("DELETE FROM finance.costs")
        admin.execute(
            "REVOKE DELETE ON finance.costs FROM contractor"
            if IS_CONTROL
            else "REVOKE USAGE ON SCHEMA finance FROM contractor"
        )
        outcome = execute_statement(contractor, "COMMIT")
    row_count = admin.execute("SELECT count(*) FROM finance.costs").fetchone()[0]

report_result(
    outcome != "committed" and row_count == 3, f"expected: 42501 and 3 rows; observed: {outcome} and {row_count} rows"
)
