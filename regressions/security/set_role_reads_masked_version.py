"""PRIV-11 (docs/privileges.md, "Earlier load versions"): a grant does not reveal values that were masked before it.
A query under an earlier cohash.load_version fails with 42501 if the role's access has grown since, also by a membership.

Trigger: an admin masks a column, and then makes maria a member of a group that can read the table. She runs SET ROLE
to that group, and pins the version before the masking.
--control leaves out SET ROLE.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

CARD_NUMBER = "4111-1111-1111-1111"

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("SET cohash.deadline = '30s'")
    admin.execute("""
        CREATE ROLE pricing;
        CREATE SCHEMA finance;
        CREATE TABLE finance.cards (customer_id integer PRIMARY KEY, card_number text);
        GRANT USAGE ON SCHEMA finance TO pricing;
        GRANT SELECT ON finance.cards TO pricing""")
    admin.execute("INSERT INTO finance.cards VALUES (1, %s)", [CARD_NUMBER])
    unmasked_version = admin.execute("SELECT load_version FROM cohash.cluster").fetchone()[0]
    admin.execute("UPDATE finance.cards SET card_number = 'masked'")
    admin.execute("CREATE ROLE maria PASSWORD 'secret' IN ROLE pricing")

    with cluster.open_connection(user="maria", password="secret") as maria:
        maria.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
        if not IS_CONTROL:
            maria.execute("SET ROLE pricing")
        latest_rows = maria.execute("SELECT card_number FROM finance.cards").fetchall()
        if latest_rows != [("masked",)]:
            report_inconclusive(f"the latest version has {latest_rows}")
        try:
            maria.execute(f"SET cohash.load_version = {unmasked_version}")
            observed = str(maria.execute("SELECT card_number FROM finance.cards").fetchall())
        except psycopg.Error as error:
            observed = f"SQLSTATE {error.sqlstate}"

report_result(CARD_NUMBER not in observed, f"expected: SQLSTATE 42501; observed: {observed}")
