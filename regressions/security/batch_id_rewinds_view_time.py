"""PRIV-2 and PRIV-8 (docs/guarantees.md; docs/privileges.md, "Views that hide data"): a role learns nothing that it cannot
read, and a view decides which rows it shows.

Trigger: a view shows rows while the role's entitlement is valid, by comparing it with now(). The entitlement expires, and
new rows are loaded. The role, which can write no table, sets cohash.batch_id to an earlier id from cohash.batches. In its
CREATE TEMP TABLE AS, now() is then the time of that batch, so the view shows the new rows.
--control leaves out the batch id.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

HIDDEN_VALUE = "loaded after the expiry"

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute("""
        CREATE ROLE auditor PASSWORD 'secret';
        CREATE SCHEMA finance;
        CREATE TABLE finance.notes (id integer PRIMARY KEY, note text);
        CREATE TABLE finance.entitlements (role_name text PRIMARY KEY, valid_until timestamptz) DISTRIBUTED REPLICATED;
        CREATE VIEW finance.audited_notes AS SELECT note FROM finance.notes
          WHERE EXISTS (SELECT 1 FROM finance.entitlements WHERE role_name = current_user AND valid_until > now());
        GRANT USAGE ON SCHEMA finance TO auditor;
        GRANT SELECT ON finance.audited_notes TO auditor""")
    admin.execute(
        "BEGIN; SET LOCAL cohash.batch_id = 'nightly-1'; INSERT INTO finance.notes VALUES (1, 'early'); COMMIT"
    )
    admin.execute("INSERT INTO finance.entitlements VALUES ('auditor', now())")
    admin.execute("INSERT INTO finance.notes VALUES (2, %s)", [HIDDEN_VALUE])

    with cluster.open_connection(user="auditor", password="secret") as auditor:
        auditor.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
        if auditor.execute("SELECT * FROM finance.audited_notes").fetchall():
            report_inconclusive("the entitlement has not expired")
        try:
            auditor.execute("BEGIN")
            if not IS_CONTROL:
                auditor.execute("SET LOCAL cohash.batch_id = 'nightly-1'")
            auditor.execute("CREATE TEMP TABLE copied AS SELECT * FROM finance.audited_notes")
            observed = str(sorted(auditor.execute("SELECT * FROM copied").fetchall()))
        except psycopg.Error as error:
            observed = f"SQLSTATE {error.sqlstate}"
        auditor.execute("ROLLBACK")

report_result(HIDDEN_VALUE not in observed, f"expected: no rows, or an error; observed: {observed}")
