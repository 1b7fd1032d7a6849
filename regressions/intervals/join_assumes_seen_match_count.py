"""P2, INT-4 (docs/internals/estimation.md, "Joins with a broadcast"): intervals allow for the missing
matches of an incomplete broadcast, and contain the true value at least 93% of the time.

Trigger: sales are joined to the promotion days of a daily price list, which is distributed by product.
Each product has 60 prices. The best seller was promoted on 40 days, and every other product on one or two.
If the best seller's partition is missing, the upper bound assumes that it has no more matches than a seen product.

With --control the best seller also has one or two promotion days.
"""

import itertools
import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

DRAW_COUNT = 300
PRODUCT_COUNT = 400
DAY_COUNT = 60
# With independent draws and a true coverage of 93%, a result below this has a probability under 1e-12.
MIN_COVERAGE = 0.8
SQL = "SELECT count(*) AS value FROM sales JOIN daily_prices USING (product_id) WHERE is_promotion"

generator = random.Random(SEED)
prices = []
for product_id in range(PRODUCT_COUNT):
    promotion_day_count = 40 if product_id == 0 and not IS_CONTROL else generator.choice([1, 2])
    promotion_days = set(generator.sample(range(DAY_COUNT), promotion_day_count))
    prices += [(product_id, day, generator.randrange(9, 12), day in promotion_days) for day in range(DAY_COUNT)]
# The best seller has 6% of the sales.
cumulative_weights = list(itertools.accumulate(1 / (rank + 3) for rank in range(PRODUCT_COUNT)))
sales = [
    (generator.randrange(8000), product_id, generator.randrange(10, 20))
    for product_id in generator.choices(range(PRODUCT_COUNT), cum_weights=cumulative_weights, k=40000)
]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (customer_id bigint, product_id integer, amount integer) DISTRIBUTED BY (customer_id)"
    )
    connection.execute(
        "CREATE TABLE daily_prices (product_id integer, day integer, price integer, is_promotion boolean,"
        " PRIMARY KEY (product_id, day)) DISTRIBUTED BY (product_id)"
    )
    copy_rows(connection, "sales", sales)
    copy_rows(connection, "daily_prices", prices)
    covered_count, interval_count, _, example = measure_coverage(connection, SQL, 50, DRAW_COUNT)
report_result(
    covered_count >= MIN_COVERAGE * interval_count,
    f"expected: at least 93% coverage in {DRAW_COUNT} independent samples of 50% of the partitions\n"
    f"observed: {SQL}: {covered_count} of {interval_count} intervals cover; {example}",
)
