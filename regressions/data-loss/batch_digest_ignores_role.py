"""LOAD-4 and P4 (docs/loading.md, "Retries"): a batch with other rows under a committed id fails with 23505, and exact
queries include every acknowledged batch. Batch ids are shared by all roles (docs/privileges.md).

Trigger: two buyers run the same script, with the same batch id. It inserts VALUES (current_user, 100), so their rows
differ. The second COMMIT succeeds as a resend, and its row is not stored.
--control writes the role's name as a literal instead of current_user; the second COMMIT then fails with 23505.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster


def submit_budget(cluster, role_name):
    buyer_expression = f"'{role_name}'" if IS_CONTROL else "current_user"
    with cluster.open_connection(user=role_name, password="secret") as connection:
        try:
            connection.execute("BEGIN")
            connection.execute("SET LOCAL cohash.batch_id = 'budget-2027-01'")
            connection.execute(f"INSERT INTO budgets VALUES ({buyer_expression}, 100)")
            connection.execute("COMMIT")
            return "committed"
        except psycopg.Error as error:
            return error.sqlstate


with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    admin.execute("""
        CREATE ROLE maria PASSWORD 'secret';
        CREATE ROLE tom PASSWORD 'secret';
        CREATE TABLE budgets (buyer text PRIMARY KEY, amount integer);
        GRANT INSERT ON budgets TO maria, tom""")
    if (first_outcome := submit_budget(cluster, "maria")) != "committed":
        report_inconclusive(f"the first batch ended with {first_outcome}")
    second_outcome = submit_budget(cluster, "tom")
    buyers = [row[0] for row in admin.execute("SELECT buyer FROM budgets ORDER BY buyer")]

report_result(
    second_outcome != "committed" or "tom" in buyers,
    f"expected: 23505, or a row of tom; observed: {second_outcome}, and rows of {buyers}",
)
