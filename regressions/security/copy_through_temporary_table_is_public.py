"""PRIV-4 (docs/privileges.md, "Differences from PostgreSQL"): a new relation in public is granted to PUBLIC for SELECT,
unless it is defined by a query of a table that PUBLIC cannot read.

Trigger: an admin copies a private table into a temporary table, which no other role can read, and creates a table in
public from that. Every role can then read the private rows.
--control leaves out the temporary table, and selects from the private table itself.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("""
        CREATE ROLE outsider PASSWORD 'secret';
        CREATE SCHEMA finance;
        CREATE TABLE finance.pay (employee_id integer PRIMARY KEY, salary integer)""")
    admin.execute("INSERT INTO finance.pay VALUES (1, 987654)")
    if IS_CONTROL:
        admin.execute("CREATE TABLE report AS SELECT * FROM finance.pay")
    else:
        admin.execute("CREATE TEMP TABLE draft AS SELECT * FROM finance.pay")
        admin.execute("CREATE TABLE report AS SELECT * FROM draft")

    with cluster.open_connection(user="outsider", password="secret") as outsider:
        outsider.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
        try:
            observed = str(outsider.execute("SELECT * FROM report").fetchall())
        except psycopg.Error as error:
            observed = f"SQLSTATE {error.sqlstate}"

report_result(observed == "SQLSTATE 42501", f"expected: SQLSTATE 42501; observed: {observed}")
