"""SCHEMA-4 and PRIV-2 (docs/sql.md, "Schemas"; docs/guarantees.md): the names of a permanent view keep the meaning that
they had at its creation, under any search path, and a role learns nothing that it cannot read.

Trigger: a view shows salaries only if has_table_privilege('pay'::regclass, 'SELECT'). The session that created it had an
unrelated temporary table. A role without that privilege creates a temporary table called pay, which the constant then
means, and reads the salaries. PostgreSQL 15 stores the constant's OID, and shows NULL.
--control leaves out the role's temporary table.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

SALARY = 987_654

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("""
        CREATE ROLE maria PASSWORD 'secret';
        CREATE TEMP TABLE scratch (id integer);
        CREATE TABLE pay (employee_id integer PRIMARY KEY, salary integer);
        REVOKE SELECT ON pay FROM PUBLIC;
        CREATE VIEW staff AS
          SELECT employee_id, CASE WHEN has_table_privilege('pay'::regclass, 'SELECT') THEN salary END AS salary FROM pay;
        GRANT SELECT ON staff TO maria""")
    admin.execute("INSERT INTO pay VALUES (1, %s)", [SALARY])

    with cluster.open_connection(user="maria", password="secret") as maria:
        maria.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
        if not IS_CONTROL:
            maria.execute("CREATE TEMP TABLE pay (id integer)")
        try:
            observed = str(maria.execute("SELECT * FROM staff").fetchall())
        except psycopg.Error as error:
            observed = f"SQLSTATE {error.sqlstate}"

report_result(str(SALARY) not in observed, f"expected: [(1, None)]; observed: {observed}")
