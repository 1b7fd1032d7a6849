"""P2, INT-1 (docs/internals/estimation.md, "Several rare events"): if one expression rests on several assumptions
that a row is not missing, they share the 4%, and the intervals contain the true value at least 93% of the time.

Trigger: the price of a basket, as the sum of the latest prices of 30 products, each from a subquery with
ORDER BY ... LIMIT 1. With 1% of the partitions missing, each limit by itself ignores the unseen rows.

With --control the same latest prices are selected by DISTINCT ON.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

DRAW_COUNT = 500
BASKET_SIZE = 30
# With independent draws and a true coverage of 93%, a result below this has a probability under 1e-7.
MIN_COVERAGE = 0.86
if IS_CONTROL:
    LATEST_PRICES = f"SELECT DISTINCT ON (product_id) price FROM sales WHERE product_id < {BASKET_SIZE} ORDER BY product_id, sale_id DESC"
else:
    LATEST_PRICES = " UNION ALL ".join(
        f"(SELECT price FROM sales WHERE product_id = {product_id} ORDER BY sale_id DESC LIMIT 1)"
        for product_id in range(BASKET_SIZE)
    )
SQL = f"SELECT sum(price) AS value FROM ({LATEST_PRICES}) AS latest_prices"

generator = random.Random(SEED)
sales = [(sale_id, generator.randrange(2000), generator.randrange(100, 200)) for sale_id in range(20000)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (sale_id integer PRIMARY KEY, product_id integer, price integer) DISTRIBUTED BY (sale_id)"
    )
    copy_rows(connection, "sales", sales)
    covered_count, interval_count, _, example = measure_coverage(connection, SQL, 99, DRAW_COUNT)
report_result(
    covered_count >= MIN_COVERAGE * interval_count,
    f"expected: at least 93% coverage in {DRAW_COUNT} independent samples of 99% of the partitions\n"
    f"observed: {covered_count} of {interval_count} intervals cover; {example}",
)
