"""INT-8, INT-12 (docs/accuracy.md, "Values that have only bounds"; docs/internals/estimation.md): a value is
shown only if it has a sound estimate, and the mean of a shown estimate is not off by over 10% and four standard errors.

Trigger: the revenue of one product, which is selected by its SKU in a product table that is distributed by
product. Whenever the product's row is in the sample, each sale is scaled a second time for the broadcast.
The data has no outliers.

With --control the product is selected by its key instead of its SKU.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 400
SAMPLE_PERCENT = 20
CONDITION = "product_id = 3" if IS_CONTROL else "sku = 'SKU-3'"
SQL = f"SELECT sum(amount) AS value FROM sales JOIN products USING (product_id) WHERE {CONDITION}"

generator = random.Random(SEED)
sales = [(generator.randrange(10000), generator.randrange(50), generator.randrange(10, 20)) for _ in range(50000)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE products (product_id integer PRIMARY KEY, sku text)")
    connection.execute(
        "CREATE TABLE sales (customer_id bigint, product_id integer, amount integer) DISTRIBUTED BY (customer_id)"
    )
    copy_rows(connection, "products", [(product_id, f"SKU-{product_id}") for product_id in range(2000)])
    copy_rows(connection, "sales", sales)
    expected = fetch_exact(connection, SQL)[0]["value"]
    rows = [
        rows[0] for rows in fetch_samples(connection, SQL, SAMPLE_PERCENT, DRAW_COUNT) if rows[0]["value"] is not None
    ]

ratios = [float(row["value"] / expected) for row in rows]
if len(ratios) < 10:
    report_result(
        True, f"expected: {expected}, or only bounds\nobserved: {len(ratios)} of {DRAW_COUNT} answers show a value"
    )
mean_ratio = statistics.mean(ratios)
standard_error = statistics.stdev(ratios) / len(ratios) ** 0.5
report_result(
    abs(mean_ratio - 1) <= max(0.1, 4 * standard_error),
    f"expected: shown values that average {expected}, or only bounds\n"
    f"observed: {len(ratios)} of {DRAW_COUNT} independent samples of {SAMPLE_PERCENT}% show a value, on average {mean_ratio:.2f} times the"
    f" true one (standard error {standard_error:.2f}, least ratio {min(ratios):.2f}); for example {rows[0]['value']}"
    f" [{rows[0]['value_low']}, {rows[0]['value_high']}] {rows[0]['_status']}",
)
