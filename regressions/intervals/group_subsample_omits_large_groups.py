"""P2, INT-1, INT-3 (docs/accuracy.md; docs/internals/estimation.md, "Aggregates of estimates"): the intervals of every
query, spreads of estimated groups included, contain the true value at least 93% of the time.

Trigger: the standard deviation and the sum of squares of the revenue per product, over 150,000 products of which a few
best sellers have a Zipf distribution. Each customer has about two lines, and no customer or amount is an outlier.
The margins come from a uniform subsample of 25,000 groups, which usually lacks the best sellers.

With --control the same lines belong to 20,000 products, so that the margins come from all groups.
"""

import random

from harness import IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

DRAW_COUNT = 100
SAMPLE_PERCENT = 90
# With 100 independent draws and a true coverage of 93%, a result below this has a probability under 1e-8.
MIN_COVERAGE = 0.75
PRODUCT_COUNT = 20000 if IS_CONTROL else 150000
TOTALS = "(SELECT product_id, sum(amount) AS revenue FROM sales GROUP BY product_id) AS totals"
QUERIES = [
    f"SELECT stddev(revenue) AS value FROM {TOTALS}",
    f"SELECT sum(revenue::float8 * revenue) AS value FROM {TOTALS}",
]

generator = random.Random(SEED)
best_sellers = generator.sample(range(PRODUCT_COUNT), 100)
sold_products = generator.choices(best_sellers, [1 / rank**1.5 for rank in range(1, 101)], k=300000)
sold_products += [line % PRODUCT_COUNT for line in range(900000)]
sales = [(generator.randrange(600000), product_id, generator.randrange(1, 20)) for product_id in sold_products]

with start_cluster(3, 100) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (customer_id bigint, product_id integer, amount integer) DISTRIBUTED BY (customer_id)"
    )
    copy_rows(connection, "sales", sales)
    results = [measure_coverage(connection, sql, SAMPLE_PERCENT, DRAW_COUNT) for sql in QUERIES]

if any(interval_count < DRAW_COUNT for _, interval_count, _, _ in results):
    report_inconclusive(f"some answers had no interval: {results}")
report_result(
    all(covered_count >= MIN_COVERAGE * interval_count for covered_count, interval_count, _, _ in results),
    "expected: at least 93% of the intervals of each query contain the true value\nobserved: "
    + "; ".join(
        f"{covered_count} of {interval_count} do {example}" for covered_count, interval_count, _, example in results
    ),
)
