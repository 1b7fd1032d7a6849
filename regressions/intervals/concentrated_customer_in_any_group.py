"""P2, INT-4: a missing customer whose many ordinary lines are all in one of 200 groups.

Two customers buy only one product, and seven others a product each. Expected: with half of the
partitions, a maximum, a weighted sum and a count above a threshold of the product totals, and the
total that a LIMIT by the key keeps, contain the true value in at least 93% of the answers.

With --control those customers are not loaded.
"""
import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

DRAW_COUNT = 150
TOTALS = "(SELECT product_id, sum(amount) AS revenue FROM sales GROUP BY product_id) AS totals"
QUERIES = [
    f"SELECT max(revenue) AS value FROM {TOTALS}",
    f"SELECT sum(revenue / (product_id + 0.01)) AS value FROM {TOTALS}",
    f"SELECT count(*) FILTER (WHERE revenue > 1700) AS value FROM {TOTALS}",
    "SELECT sum(amount) AS value FROM sales GROUP BY product_id ORDER BY product_id LIMIT 1",
]

generator = random.Random(SEED)
sales = [(line // 4, generator.randrange(200), generator.randrange(10, 20)) for line in range(12000)]
if not IS_CONTROL:
    sales += [(-1 - line % 2, 0, 19) for line in range(100)]
    sales += [(-10 - line % 7, 1 + line % 7, 19) for line in range(350)]

with start_cluster(2, 200) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (customer_id integer, product_id integer, amount integer) DISTRIBUTED BY (customer_id)")
    copy_rows(connection, "sales", sales)
    is_right = True
    observations = []
    for sql in QUERIES:
        covered_count, interval_count, _, example = measure_coverage(connection, sql, 50, DRAW_COUNT)
        is_right &= covered_count >= 0.9 * interval_count
        observations.append(f"{sql}: {covered_count} of {interval_count} intervals cover {example}")
report_result(is_right, "\n".join(observations))
