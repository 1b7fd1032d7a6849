"""PRIV-11 (docs/privileges.md, "Earlier load versions"): access that has grown does not reveal values that were masked
before, and a query under an earlier cohash.load_version then fails with 42501.

Trigger: a view hides a column through a masking function. An admin overwrites the stored values, and then replaces the
function by one that returns its argument. The role pins the version before the update, and reads the original value.
--control replaces the view by one that selects the column, instead of replacing the function.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

CARD_NUMBER = "4111-1111-1111-1111"

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("SET cohash.deadline = '30s'")
    admin.execute("""
        CREATE ROLE maria PASSWORD 'secret';
        CREATE SCHEMA finance;
        CREATE TABLE finance.cards (customer_id integer PRIMARY KEY, card_number text);
        CREATE FUNCTION finance.mask_card(card_number text) RETURNS text LANGUAGE sql RETURN right(card_number, 4);
        CREATE VIEW cards AS SELECT customer_id, finance.mask_card(card_number) AS card_number FROM finance.cards;
        GRANT SELECT ON cards TO maria""")
    admin.execute("INSERT INTO finance.cards VALUES (1, %s)", [CARD_NUMBER])
    unmasked_version = admin.execute("SELECT load_version FROM cohash.cluster").fetchone()[0]
    admin.execute("UPDATE finance.cards SET card_number = right(card_number, 4)")
    admin.execute(
        "CREATE OR REPLACE VIEW cards AS SELECT customer_id, card_number FROM finance.cards"
        if IS_CONTROL
        else "CREATE OR REPLACE FUNCTION finance.mask_card(card_number text) RETURNS text LANGUAGE sql"
        " RETURN card_number"
    )

    with cluster.open_connection(user="maria", password="secret") as maria:
        maria.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
        try:
            maria.execute(f"SET cohash.load_version = {unmasked_version}")
            observed = str(maria.execute("SELECT card_number FROM cards").fetchall())
        except psycopg.Error as error:
            observed = f"SQLSTATE {error.sqlstate}"

report_result(CARD_NUMBER not in observed, f"expected: SQLSTATE 42501; observed: {observed}")
