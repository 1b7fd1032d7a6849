"""INT-1, INT-3: aggregates of estimates are bounded.

Each group's `sum(amount) - nullif(sum(discount), 0)` is NULL, because every discount is 0. An outer count reads it.
With --control, every discount is 1.

Expected: the intervals contain the true count.
With the bug, the count is 9 in [8, 10] and present, for a true 0.
"""

from harness import IS_CONTROL, report_result, start_cluster
from interval_checks import measure_coverage, open_session

QUERY = (
    "SELECT count(net) AS value FROM"
    " (SELECT sum(amount) - nullif(sum(discount), 0) AS net FROM sales GROUP BY store_id) stores"
)

with start_cluster(2, 64) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (id integer PRIMARY KEY, store_id integer, amount integer, discount integer)"
        " DISTRIBUTED BY (id)"
    )
    connection.execute(f"INSERT INTO sales SELECT i, i % 9, i % 100, {int(IS_CONTROL)} FROM generate_series(1, 6000) i")
    covered_count, interval_count, _, example = measure_coverage(connection, QUERY, 50, 20)
report_result(covered_count >= 0.8 * interval_count, f"{covered_count} of {interval_count} covered; {example}")
