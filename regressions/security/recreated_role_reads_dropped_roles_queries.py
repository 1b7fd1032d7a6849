"""PRIV-2 (docs/guarantees.md; docs/monitoring.md, "Queries"): a role that is not an admin sees query and detail only in
its own rows, and learns nothing that it cannot read.

Trigger: a role with access to a private table runs a query whose error quotes a value, and is dropped. A new role of
the same name, without any grant, reads that query and the value in cohash.queries.
--control gives the new role another name.
"""

from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

HIDDEN_VALUE = "DE89370400440532013000"
NEW_ROLE_NAME = "trainee" if IS_CONTROL else "contractor"

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("""
        CREATE ROLE contractor PASSWORD 'first secret' ACCESS read_only;
        CREATE SCHEMA finance;
        CREATE TABLE finance.accounts (account_id integer PRIMARY KEY, account_number text)""")
    admin.execute("INSERT INTO finance.accounts VALUES (1, %s)", [HIDDEN_VALUE])
    with cluster.open_connection(user="contractor", password="first secret") as contractor:
        contractor.execute("SET cohash.deadline = '30s'")
        outcome = execute_statement(contractor, "SELECT account_number::bigint FROM finance.accounts")
    if outcome != "22P02":
        report_inconclusive(f"the cast ended with {outcome}")

    admin.execute("DROP ROLE contractor")
    admin.execute(f"CREATE ROLE {NEW_ROLE_NAME} PASSWORD 'second secret'")
    with cluster.open_connection(user=NEW_ROLE_NAME, password="second secret") as newcomer:
        newcomer.execute("SET cohash.deadline = '30s'")
        rows = newcomer.execute("SELECT query, detail FROM cohash.queries WHERE query LIKE '%finance%'").fetchall()

report_result(not rows, f"expected: no query of the dropped role; observed: {rows}")
