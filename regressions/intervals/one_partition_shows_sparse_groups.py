"""INT-8, INT-12 (docs/accuracy.md, "Values that have only bounds"): a value to which only a few counted customers
contribute is NULL beside its bounds, and the mean of a shown estimate is not off by over 10% and four standard errors.

Trigger: the sales of 2,000 products, with about 10 lines each, from a sample of one partition (1% of 100). A group
with a single seen row then counts as fully supported, and is `present` with about 100 lines.

With --control the sample has ten partitions.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 100
SAMPLE_PERCENT = 10 if IS_CONTROL else 1
SQL = "SELECT product_id, sum(amount) AS value FROM sales GROUP BY product_id"

generator = random.Random(SEED)
sales = [(customer_id, generator.randrange(2000), generator.randrange(10, 20)) for customer_id in range(20000)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (customer_id bigint, product_id integer, amount integer) DISTRIBUTED BY (customer_id)"
    )
    copy_rows(connection, "sales", sales)
    expected = {row["product_id"]: row["value"] for row in fetch_exact(connection, SQL)}
    answers = [
        [row for row in rows if row["value"] is not None]
        for rows in fetch_samples(connection, SQL, SAMPLE_PERCENT, DRAW_COUNT)
    ]

answers = [rows for rows in answers if rows]
if len(answers) < 10:
    report_result(
        True,
        f"expected: unbiased values, or only bounds\nobserved: {len(answers)} of {DRAW_COUNT} answers show a value",
    )
ratios = [statistics.mean(row["value"] / expected[row["product_id"]] for row in rows) for rows in answers]
mean_ratio = statistics.mean(ratios)
standard_error = statistics.stdev(ratios) / len(ratios) ** 0.5
example = answers[0][0]
report_result(
    abs(mean_ratio - 1) <= max(0.1, 4 * standard_error),
    "expected: unbiased values, or only bounds\n"
    f"observed: {len(answers)} of {DRAW_COUNT} independent samples of {SAMPLE_PERCENT}% show {sum(map(len, answers))} values, on average"
    f" {mean_ratio:.2f} times the true ones (standard error {standard_error:.2f}); for example {example['value']}"
    f" [{example['value_low']}, {example['value_high']}] {example['_status']}, true value {expected[example['product_id']]}",
)
