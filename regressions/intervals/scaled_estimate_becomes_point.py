"""INT-2, P2: an interval has zero width only if its value is proven, and it covers the true value.

The query is the revenue of the 3 largest sales, as a conditional sum over a rank, converted from cents.
With --control, the sum is not converted.

Expected: at 90% of the partitions, no interval of zero width is wrong, and at least 85% cover. With the bug, the sum's
bounds are a point while its estimate is scaled, so any function of the sum takes the scaled estimate as proven.
"""

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import measure_coverage, open_session

ROW_COUNT = 5_000
TOTAL = "sum(CASE WHEN position <= 3 THEN amount ELSE 0 END)"
QUERY = f"""SELECT {TOTAL if IS_CONTROL else TOTAL + " / 100.0"} AS value
    FROM (SELECT amount, rank() OVER (ORDER BY amount DESC) AS position FROM sales) ranked"""

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY, amount integer)")
    copy_rows(connection, "sales", ((index, 100 + index) for index in range(ROW_COUNT)))
    covered_count, interval_count, zero_width_count, example = measure_coverage(connection, QUERY, 90, 60)
report_result(
    zero_width_count == 0 and covered_count >= 0.85 * interval_count,
    f"{covered_count} of {interval_count} intervals cover; {zero_width_count} wrong ones have zero width: {example}",
)
