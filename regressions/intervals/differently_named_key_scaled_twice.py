"""INT-12 (docs/internals/estimation.md): on data without outliers, the mean of a shown estimate is not off by
over 10% and four standard errors.

Trigger: returns are joined to their orders on the order's key. Both tables are placed by the customer, but the
distribution key is `customers.id` for the orders and `returns.customer_id` for the returns. A return and its
order are always counted together, and yet the pair is scaled once for each input.

With --control the key of `customers` is named `customer_id` too.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 100
SAMPLE_PERCENT = 20
KEY_NAME = "customer_id" if IS_CONTROL else "id"
SQL = "SELECT sum(refund) AS value FROM returns JOIN orders ON orders.id = returns.order_id WHERE orders.store_id = 3"

generator = random.Random(SEED)
orders = [(order_id, generator.randrange(5000), generator.randrange(10)) for order_id in range(40000)]
returns = [
    (customer_id, order_id, generator.randrange(10, 20))
    for order_id, customer_id, _ in orders
    if generator.random() < 0.2
]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute(f"CREATE TABLE customers ({KEY_NAME} bigint PRIMARY KEY) DISTRIBUTED BY ({KEY_NAME})")
    connection.execute(
        "CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint, store_id integer) COLOCATE WITH customers (customer_id)"
    )
    connection.execute(
        "CREATE TABLE returns (customer_id bigint, order_id bigint, refund integer) DISTRIBUTED BY (customer_id)"
    )
    copy_rows(connection, "customers", [(customer_id,) for customer_id in range(5000)])
    copy_rows(connection, "orders", orders)
    copy_rows(connection, "returns", returns)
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
