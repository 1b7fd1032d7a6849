"""P5, ANS-7: a count of which no row was seen for certain is never shown as 0.

Half of the orders refer to a customer who does not exist. The tables are not co-located, so the customers are broadcast.
With --control, 50% of the partitions are included instead of 1%.

Expected: the count of those orders is positive or NULL. With the bug, every seen order whose customer may be in a missing
partition has the weight 0, and the answer is a `present` 0.
"""

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import fetch_samples, open_session

QUERY = """SELECT count(*) AS value FROM orders o
    WHERE NOT EXISTS (SELECT 1 FROM customers c WHERE c.customer_id = o.customer_id)"""

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id)")
    connection.execute(
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint) DISTRIBUTED BY (order_id)"
    )
    copy_rows(connection, "customers", ((index,) for index in range(5_000)))
    copy_rows(connection, "orders", ((index, index * 7 % 10_000) for index in range(10_000)))
    rows = [answer[0] for answer in fetch_samples(connection, QUERY, 50 if IS_CONTROL else 1, 40)]
zero_rows = [row for row in rows if row["value"] == 0]
report_result(not zero_rows, f"{len(zero_rows)} of {len(rows)} answers show 0 for a true 5000: {zero_rows[:1]}")
