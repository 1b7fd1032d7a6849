"""docs/privileges.md: a commit checks again every privilege that its writes used, also to read.

A role copies a table in an open transaction. The admin revokes its SELECT privilege, and renames the table.

Expected: COMMIT fails, and stores nothing. With the bug, the check finds no ACL under the former name, and passes.
--control leaves out the rename.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
    admin = cluster.open_connection()
    admin.execute("CREATE ROLE analyst LOGIN PASSWORD 'secret'; CREATE SCHEMA hr; GRANT USAGE ON SCHEMA hr TO analyst")
    admin.execute("CREATE TABLE hr.salaries AS SELECT 1 AS amount; GRANT SELECT ON hr.salaries TO analyst")
    admin.execute("CREATE TABLE target (amount integer); GRANT INSERT ON target TO analyst")
    analyst = cluster.open_connection(user="analyst", password="secret")
    analyst.execute("BEGIN; INSERT INTO target SELECT amount FROM hr.salaries")
    admin.execute("REVOKE SELECT ON hr.salaries FROM analyst")
    if not IS_CONTROL:
        admin.execute("ALTER TABLE hr.salaries RENAME TO salaries_old")
    outcome = execute_statement(analyst, "COMMIT")
    report_result(outcome in ("42501", "40001"), f"expected 42501 or 40001; observed {outcome}")
