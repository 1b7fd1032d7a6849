"""P2: the estimate of the rows without a match in a broadcast is near the true value.

With --control, the broadcast table is distributed by the join key, and every answer must have an estimate.

Expected: at 50% of the partitions, each estimate is within 20% of the true value, or else NULL in an `uncertain` row
whose bounds contain that value. With the bug, it is at least 1.4 times the true value, inside valid bounds.
"""

from harness import IS_CONTROL, report_result, start_cluster
from interval_checks import fetch_exact, fetch_samples, is_close_or_only_bounded, open_session

DRAW_COUNT = 10
DISTRIBUTION_KEY = "code" if IS_CONTROL else "return_id"
STATEMENTS = [
    "CREATE TABLE sales (sale_id integer PRIMARY KEY, code integer)",
    f"CREATE TABLE returns (return_id integer, code integer) DISTRIBUTED BY ({DISTRIBUTION_KEY})",
    "INSERT INTO sales SELECT i, -i FROM generate_series(1, 8000) AS g (i)",
    "INSERT INTO returns SELECT 10000 + i, -i FROM generate_series(1, 6000) AS g (i)",
]
QUERY = "SELECT count(*) AS value FROM sales s WHERE NOT EXISTS (SELECT 1 FROM returns r WHERE r.code = s.code)"

with start_cluster(2, 50) as cluster, open_session(cluster) as connection:
    for statement in STATEMENTS:
        connection.execute(statement)
    expected = fetch_exact(connection, QUERY)[0]["value"]
    rows = [row for (row,) in fetch_samples(connection, QUERY, 50, DRAW_COUNT)]
wrong_values = [
    row["value"] for row in rows if not is_close_or_only_bounded(row, expected) or (IS_CONTROL and row["value"] is None)
]
report_result(not wrong_values, f"the wrong estimates of a true {expected} are {wrong_values}")
