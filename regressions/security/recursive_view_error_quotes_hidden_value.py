"""PRIV-9 (docs/privileges.md, "Views that hide data"): over a view that reads data which the role cannot read, errors
quote no values.

Trigger: the view has a WITH RECURSIVE query that casts a hidden text column, and one stored value is not a number.
The error quotes that value.
--control leaves out the recursive term, so the same cast fails in an ordinary WITH query.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

HIDDEN_VALUE = "acquisition-of-northwind"
RECURSIVE_TERM = "UNION SELECT code, parent_code::integer FROM finance.cost_centers JOIN tree ON code = parent"

with start_cluster(2, 8) as cluster, cluster.open_connection() as admin:
    admin.execute(f"""
        CREATE ROLE maria PASSWORD 'secret';
        CREATE SCHEMA finance;
        CREATE TABLE finance.cost_centers (code integer PRIMARY KEY, parent_code text) DISTRIBUTED REPLICATED;
        CREATE VIEW finance.summary AS
          WITH RECURSIVE tree (id, parent) AS (
            SELECT code, parent_code::integer FROM finance.cost_centers {"" if IS_CONTROL else RECURSIVE_TERM})
          SELECT count(DISTINCT parent) AS parent_count FROM tree;
        GRANT USAGE ON SCHEMA finance TO maria;
        GRANT SELECT ON finance.summary TO maria""")
    admin.execute("INSERT INTO finance.cost_centers VALUES (1, NULL), (2, '1'), (3, %s)", [HIDDEN_VALUE])

    with cluster.open_connection(user="maria", password="secret") as maria:
        maria.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
        try:
            maria.execute("SELECT * FROM finance.summary")
            observed = None
        except psycopg.Error as error:
            observed = f"SQLSTATE {error.sqlstate}: {error.diag.message_primary}"

if observed is None:
    report_inconclusive("the cast did not fail")
report_result(HIDDEN_VALUE not in observed, f"expected: an error without the stored value; observed: {observed}")
