"""PRIV-6 and LOAD-5 (docs/privileges.md, "Statements"; docs/loading.md, "Conflicts"): DROP OWNED drops only what the role
owns, and where PostgreSQL would make one of two transactions wait, one of them fails with 40001.

Trigger: an open transaction has run DROP OWNED BY leaver. Another session saves one of that role's tables with
ALTER TABLE ... OWNER TO successor, which is acknowledged. The first transaction then commits, and drops the successor's
table with its rows. No serial order of the two transactions lets both succeed and the table disappear.
--control changes the owner before DROP OWNED runs.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

CHANGE_OWNER = "ALTER TABLE forecasts OWNER TO successor"

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin, cluster.open_connection() as colleague:
    admin.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    admin.execute("""
        CREATE ROLE leaver;
        CREATE ROLE successor;
        CREATE TABLE forecasts (product_id integer PRIMARY KEY);
        ALTER TABLE forecasts OWNER TO leaver""")
    admin.execute("INSERT INTO forecasts VALUES (1), (2), (3)")

    if IS_CONTROL:
        owner_outcome = execute_statement(colleague, CHANGE_OWNER)
    admin.execute("BEGIN")
    admin.execute("DROP OWNED BY leaver")
    if not IS_CONTROL:
        owner_outcome = execute_statement(colleague, CHANGE_OWNER)
    commit_outcome = execute_statement(admin, "COMMIT")
    table_count = admin.execute("SELECT count(*) FROM pg_tables WHERE tablename = 'forecasts'").fetchone()[0]

report_result(
    owner_outcome != "committed" or table_count == 1,
    f"expected: one transaction fails, or the table survives; observed: OWNER TO {owner_outcome}, "
    f"DROP OWNED {commit_outcome}, {table_count} tables named forecasts",
)
