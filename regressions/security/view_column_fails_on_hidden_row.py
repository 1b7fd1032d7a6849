"""PRIV-9 (docs/privileges.md, "Views that hide data"): over a view that hides rows, no condition that can fail is
evaluated on the hidden rows, and WITH (security_barrier) is not needed.

Trigger: the view selects a role's rows by a table of entitlements, and has the column cost / quantity. The role compares
that column with a constant. One hidden row has the quantity 0. The query fails with 22012, and with a condition on the
key it tells which hidden row that is. PostgreSQL 15 answers every query over the same security_barrier view.
--control gives that hidden row the quantity 2, like all others.
"""

import psycopg
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

ZERO_QUANTITY_ID = 8
HIDDEN_IDS = range(2, 21, 2)


def count_rows(connection, condition):
    try:
        return connection.execute(f"SELECT count(*) FROM finance.own_costs WHERE {condition}").fetchone()[0]
    except psycopg.Error as error:
        return f"SQLSTATE {error.sqlstate}"


with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("""
        CREATE ROLE maria PASSWORD 'secret';
        CREATE SCHEMA finance;
        CREATE TABLE finance.costs (id integer PRIMARY KEY, region integer, cost integer, quantity integer);
        CREATE TABLE finance.entitlements (role_name text, region integer, PRIMARY KEY (role_name, region))
          DISTRIBUTED REPLICATED;
        CREATE VIEW finance.own_costs WITH (security_barrier) AS
          SELECT id, cost / quantity AS unit_cost
          FROM finance.costs JOIN finance.entitlements USING (region) WHERE role_name = current_user;
        GRANT USAGE ON SCHEMA finance TO maria;
        GRANT SELECT ON finance.own_costs TO maria""")
    admin.execute("INSERT INTO finance.entitlements VALUES ('maria', 1)")
    copy_rows(
        admin,
        "finance.costs",
        [(key, key % 2, 100, 0 if key == ZERO_QUANTITY_ID and not IS_CONTROL else 2) for key in range(1, 201)],
    )

    with cluster.open_connection(user="maria", password="secret") as maria:
        maria.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
        row_count = count_rows(maria, "unit_cost > 5")
        failed_ids = [key for key in HIDDEN_IDS if count_rows(maria, f"id = {key} AND unit_cost > 5") != 0]

report_result(
    row_count == 100 and not failed_ids,
    f"expected: the count 100, and no error for a hidden id; observed: {row_count}, and errors for {failed_ids}",
)
