"""PRIV-6 (docs/privileges.md, "Statements"): DROP OWNED works as in PostgreSQL 15, and prepares the dropping of a role.

Trigger: a role owns two schemas, and a function of the second calls a function of the first. DROP OWNED fails with
2BP01, and DROP OWNED ... CASCADE with 42883. Both succeed in PostgreSQL 15.
--control puts both functions in the first schema.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

CALLER_SCHEMA = "helpers" if IS_CONTROL else "reports"

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute(f"""
        CREATE ROLE maria;
        CREATE SCHEMA helpers AUTHORIZATION maria;
        CREATE SCHEMA reports AUTHORIZATION maria;
        SET ROLE maria;
        CREATE FUNCTION helpers.add_tax(amount numeric) RETURNS numeric LANGUAGE sql RETURN amount * 1.2;
        CREATE FUNCTION {CALLER_SCHEMA}.round_gross(amount numeric) RETURNS numeric LANGUAGE sql
          RETURN round(helpers.add_tax(amount), 2);
        RESET ROLE""")
    outcomes = {}
    for statement in ("DROP OWNED BY maria", "DROP OWNED BY maria CASCADE"):
        admin.execute("BEGIN")
        outcomes[statement] = execute_statement(admin, statement).replace("committed", "succeeded")
        admin.execute("ROLLBACK")

report_result(set(outcomes.values()) == {"succeeded"}, f"expected: both statements succeed; observed: {outcomes}")
