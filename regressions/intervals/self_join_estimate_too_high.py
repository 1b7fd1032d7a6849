"""An estimate is near the true value on average.

A table is joined with itself outside its distribution key, so one side is broadcast, and each row matches only itself.
With --control, the join is on the distribution key.

Expected: at 10% of the partitions, the mean estimate is within a factor of 2 of the true count.
"""

import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import fetch_samples, open_session

ROW_COUNT = 10_000
JOIN_COLUMN = "sale_id" if IS_CONTROL else "receipt_id"
QUERY = f"SELECT count(*) AS value FROM sales a JOIN sales b USING ({JOIN_COLUMN}) WHERE a.amount >= b.amount"

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY, receipt_id bigint, amount integer)")
    copy_rows(connection, "sales", ((index, 7 * index, index % 50) for index in range(ROW_COUNT)))
    estimate = statistics.mean(rows[0]["value"] or 0 for rows in fetch_samples(connection, QUERY, 10, 20))
report_result(ROW_COUNT / 2 <= estimate <= 2 * ROW_COUNT, f"mean estimate {estimate:.0f}, true count {ROW_COUNT}")
