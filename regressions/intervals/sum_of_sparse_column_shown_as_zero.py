"""INT-2, INT-8 (docs/internals/estimation.md, "Testing the estimator": for a value shown as 0, one counterexample
is a bug; docs/accuracy.md: a value to which only a few counted customers contribute has only bounds).

Trigger: the sum of a stored column that is 0 in most rows, such as a refund. In a group whose refunds are all in
missing partitions, the sum is shown as 0, in a `present` row.

With --control the sum has the redundant condition FILTER (WHERE refund > 0) and a default of 0.
"""

from harness import IS_CONTROL, report_result, start_cluster
from interval_checks import fetch_exact, fetch_samples, open_session

DRAW_COUNT = 10
TOTAL = "coalesce(sum(refund) FILTER (WHERE refund > 0), 0)" if IS_CONTROL else "sum(refund)"
SQL = f"SELECT store_id, {TOTAL} AS value FROM sales GROUP BY store_id"

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY, store_id integer, refund integer)")
    connection.execute(
        "INSERT INTO sales SELECT n, n % 100, CASE WHEN n % 97 = 0 THEN 50 ELSE 0 END FROM generate_series(1, 20000) AS n"
    )
    expected = {row["store_id"]: row["value"] for row in fetch_exact(connection, SQL)}
    rows = [row for rows in fetch_samples(connection, SQL, 50, DRAW_COUNT) for row in rows]

wrong_zeros = [
    f"0 [{row['value_low']}, {row['value_high']}] {row['_status']}, true value {expected[row['store_id']]}"
    for row in rows
    if row["value"] == 0 and expected[row["store_id"]] != 0
]
report_result(
    not wrong_zeros, f"expected: no unproven 0\nobserved: {len(wrong_zeros)} in {len(rows)} rows; {wrong_zeros[:2]}"
)
