"""PRIV-1 and PRIV-6 (docs/privileges.md): owners and SET ROLE work as in PostgreSQL 15, except for the listed differences,
and a new table belongs to its creator.

Trigger: a service with one connection acts for two users by SET ROLE. The first copies a private table into a temporary
table. The second, who has no privilege, reads that temporary table. PostgreSQL 15 refuses with 42501.
--control lets the second role read the private table itself.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("""
        CREATE ROLE controller ACCESS read_only;
        CREATE ROLE trainee;
        CREATE ROLE service PASSWORD 'secret' NOINHERIT IN ROLE controller, trainee;
        CREATE SCHEMA finance;
        CREATE TABLE finance.pay (employee_id integer PRIMARY KEY, salary integer)""")
    admin.execute("INSERT INTO finance.pay VALUES (1, 987654)")

    with cluster.open_connection(user="service", password="secret") as service:
        service.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
        service.execute("SET ROLE controller")
        service.execute("CREATE TEMP TABLE draft AS SELECT * FROM finance.pay")
        service.execute("SET ROLE trainee")
        try:
            observed = str(service.execute(f"SELECT * FROM {'finance.pay' if IS_CONTROL else 'draft'}").fetchall())
        except psycopg.Error as error:
            observed = f"SQLSTATE {error.sqlstate}"

report_result(observed.startswith("SQLSTATE 42"), f"expected: SQLSTATE 42501; observed: {observed}")
