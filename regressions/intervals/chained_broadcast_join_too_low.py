"""INT-12 (docs/joins.md: "Sums and counts are scaled for both"): the mean of a shown estimate is not off by
over 10% and four standard errors.

Trigger: a snowflake join, sales -> products -> suppliers, of three partitioned tables. The key of the second
broadcast join is a column of the first broadcast, so the second join gets no weight, but its total is still
shown as an estimate. The data has no outliers.

With --control the second join reads the supplier from the sale, which has the same value.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 20
SAMPLE_PERCENT = 50
SQL = f"""SELECT sum(amount) AS value FROM sales s JOIN products p USING (product_id)
    JOIN suppliers u ON u.supplier_id = {"s" if IS_CONTROL else "p"}.supplier_id"""

generator = random.Random(SEED)
supplier_ids = [100_000 + generator.randrange(1000) for _ in range(1000)]
product_ids = [generator.randrange(1000) for _ in range(10000)]

with start_cluster(2, 50) as cluster, open_session(cluster) as connection:
    connection.execute("""
        CREATE TABLE suppliers (supplier_id integer PRIMARY KEY);
        CREATE TABLE products (product_id integer PRIMARY KEY, supplier_id integer);
        CREATE TABLE sales (sale_id bigint PRIMARY KEY, product_id integer, supplier_id integer, amount integer)""")
    copy_rows(connection, "suppliers", ((100_000 + index,) for index in range(1000)))
    copy_rows(connection, "products", enumerate(supplier_ids))
    copy_rows(
        connection,
        "sales",
        (
            (200_000 + index, product_id, supplier_ids[product_id], generator.randrange(10, 20))
            for index, product_id in enumerate(product_ids)
        ),
    )
    expected = fetch_exact(connection, SQL)[0]["value"]
    rows = [rows[0] for rows in fetch_samples(connection, SQL, SAMPLE_PERCENT, DRAW_COUNT)]

ratios = [row["value"] / expected for row in rows if row["value"] is not None]
if len(ratios) < 5:
    report_result(True, f"{len(ratios)} of {DRAW_COUNT} answers show a value")
mean_ratio = statistics.mean(ratios)
standard_error = statistics.stdev(ratios) / len(ratios) ** 0.5
report_result(
    abs(mean_ratio - 1) <= max(0.1, 4 * standard_error),
    f"expected: shown values that average {expected}, or only bounds\n"
    f"observed: {len(ratios)} samples of {SAMPLE_PERCENT}% average {mean_ratio:.2f} times that (standard error"
    f" {standard_error:.3f}); for example {rows[0]['value']} [{rows[0]['value_low']}, {rows[0]['value_high']}]"
    f" {rows[0]['_status']}",
)
