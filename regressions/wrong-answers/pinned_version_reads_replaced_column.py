"""P4, ANS-10: a query at a pinned load version reads that version, or fails with 22023.

A session pins a version and sums a column. Another widens that column in one transaction: ADD COLUMN, UPDATE,
DROP COLUMN, RENAME COLUMN. The first session repeats its query.

Expected: the same sum, or 22023. With the bug, the exact answer at the same version is NULL.
With --control, the transaction only adds and fills the new column.
"""

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

QUERY = "SELECT sum(amount) AS total FROM sales"

with start_cluster() as cluster, cluster.open_connection() as admin, cluster.open_connection() as analyst:
    analyst.execute("SET cohash.deadline = '30s'")
    admin.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer)")
    admin.execute("INSERT INTO sales VALUES (1, 10), (2, 20)")
    (before,) = fetch_records(analyst, QUERY)
    analyst.execute(f"SET cohash.load_version = {before['_load_version']}")
    with admin.transaction():
        admin.execute("ALTER TABLE sales ADD wide_amount bigint; UPDATE sales SET wide_amount = amount")
        if not IS_CONTROL:
            admin.execute("ALTER TABLE sales DROP amount; ALTER TABLE sales RENAME wide_amount TO amount")
    try:
        (after,) = fetch_records(analyst, QUERY)
    except psycopg.errors.InvalidParameterValue as error:
        report_result(True, f"refused: {error}")
    report_result(
        after["total"] == before["total"],
        " then ".join(f"{row['total']} ({row['_answer']}, version {row['_load_version']})" for row in (before, after)),
    )
