"""INT-12, INT-3 (docs/internals/estimation.md, "How each construct is bounded"): a shown estimate is not biased,
and a variance or correlation stays within what its formula allows.

Trigger: the variance of the price of sales that are joined to a partitioned product table. The weighted count is
limited to the sum of its bounds in about half of the samples, but the weighted sums are not, so the formula
combines totals of different scales. The prices are 210 to 229, and the data has no outliers.

With --control the product table is replicated.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 40
SQL = "SELECT var_samp(price) AS value FROM sales JOIN products USING (product_id)"

generator = random.Random(SEED)
with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    distribution = "REPLICATED" if IS_CONTROL else "BY (product_id)"
    connection.execute(f"""
        CREATE TABLE products (product_id integer PRIMARY KEY, price integer) DISTRIBUTED {distribution};
        CREATE TABLE sales (sale_id bigint PRIMARY KEY, product_id integer)""")
    copy_rows(connection, "products", ((index, generator.randrange(210, 230)) for index in range(600)))
    copy_rows(connection, "sales", ((1000 + index, generator.randrange(600)) for index in range(10000)))
    expected = fetch_exact(connection, SQL)[0]["value"]
    rows = [rows[0] for rows in fetch_samples(connection, SQL, 90, DRAW_COUNT)]

# The sampling error of that variance is about 2%.
wrong_values = [
    f"{row['value']:.1f} [{row['value_low']}, {row['value_high']}] {row['_status']}"
    for row in rows
    if row["value"] is not None and abs(row["value"] / expected - 1) > 0.5
]
report_result(
    not wrong_values,
    f"expected: values within 50% of {expected:.1f}, or only bounds\n"
    f"observed: {len(wrong_values)} of {DRAW_COUNT} samples of 90% are further off; {wrong_values[:3]}",
)
