"""PRIV-1 and PRIV-6 (docs/privileges.md; docs/sql.md, "Creating and dropping"): owners work as in PostgreSQL, and where
PostgreSQL would make another session wait, the commit fails.

Trigger: an open transaction gives the schema reports to maria. Another session swaps the schemas, so that the private
schema staging is called reports. The commit succeeds, and gives maria the private schema, which she can then drop with
its table. The same swap of two tables makes such a commit fail with 40001.
--control leaves out the swap.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin, cluster.open_connection() as deployer:
    admin.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    admin.execute("""
        CREATE ROLE maria PASSWORD 'secret';
        CREATE SCHEMA reports;
        CREATE SCHEMA staging;
        CREATE TABLE staging.pay (employee_id integer PRIMARY KEY)""")
    admin.execute("INSERT INTO staging.pay VALUES (1)")

    admin.execute("BEGIN")
    admin.execute("ALTER SCHEMA reports OWNER TO maria")
    if not IS_CONTROL:
        execute_statement(
            deployer, "ALTER SCHEMA reports RENAME TO old_reports; ALTER SCHEMA staging RENAME TO reports"
        )
    commit_outcome = execute_statement(admin, "COMMIT")

    with cluster.open_connection(user="maria", password="secret") as maria:
        drop_outcome = execute_statement(maria, "DROP SCHEMA reports CASCADE")
    table_count = admin.execute("SELECT count(*) FROM pg_tables WHERE tablename = 'pay'").fetchone()[0]

report_result(
    table_count == 1,
    f"expected: the private table survives; observed: COMMIT {commit_outcome}, "
    f"maria's DROP SCHEMA {drop_outcome}, {table_count} tables named pay",
)
