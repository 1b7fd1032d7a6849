"""SEC-5 and PRIV-7 (docs/security.md, "Limits of a role"; docs/privileges.md): only an admin changes a role's
cohash.max_deadline, and a commit checks the privileges of its writes again.

Trigger: a role runs ALTER ROLE ... RESET ALL on itself in an open transaction. An admin then sets its limit. The role's
COMMIT succeeds, and removes the limit.
--control lets the admin set the limit before the role's statement, which then fails with 42501.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

SET_LIMIT = "ALTER ROLE maria SET cohash.max_deadline = '30s'"

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("CREATE ROLE maria PASSWORD 'secret'")
    with cluster.open_connection(user="maria", password="secret") as maria:
        maria.execute("ALTER ROLE maria SET search_path = public")
        if IS_CONTROL:
            admin.execute(SET_LIMIT)
        maria.execute("BEGIN")
        execute_statement(maria, "ALTER ROLE maria RESET ALL")
        admin.execute(SET_LIMIT)
        execute_statement(maria, "COMMIT")
    with cluster.open_connection(user="maria", password="secret") as maria:
        limit = maria.execute("SHOW cohash.max_deadline").fetchone()[0]

report_result(limit == "30s", f"expected: cohash.max_deadline 30s; observed: {limit}")
