"""INT-12 (docs/internals/estimation.md, "Formulas whose errors cancel"): the square of a value that may be near 0 is
only bounded, and a shown estimate is not biased.

Trigger: the square of a mean near 0 is divided by a variance, is written as mean times sum, or is a product over a
broadcast join. Each is shown, and is mostly the squared sampling error. The data has no outliers.

With --control each query has only power(avg(change), 2).
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 80
PRODUCT_COUNT = 2000
QUERIES = [
    ("count(*) * power(avg(change), 2) / var_samp(change)", "products WHERE region = 0"),
    ("avg(change) * sum(change)", "products WHERE region = 0"),
    ("avg(change) * avg(change)", "sales JOIN products USING (product_id)"),
]

generator = random.Random(SEED)
products = []
for pair_index in range(PRODUCT_COUNT // 2):
    deviation = generator.randrange(50)
    products += [(2 * pair_index, pair_index % 2, 0.05 + deviation), (2 * pair_index + 1, pair_index % 2, 0.05 - deviation)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("""
        CREATE TABLE products (product_id integer PRIMARY KEY, region integer, change numeric(8,2));
        CREATE TABLE sales (sale_id bigint PRIMARY KEY, product_id integer)""")
    copy_rows(connection, "products", products)
    copy_rows(connection, "sales", ((10000 + index, index % PRODUCT_COUNT) for index in range(5 * PRODUCT_COUNT)))
    is_right = True
    observations = ["expected: shown values that average the true value, or only bounds"]
    for formula, source in QUERIES:
        sql = f"SELECT {'power(avg(change), 2)' if IS_CONTROL else formula} AS value FROM {source}"
        expected = float(fetch_exact(connection, sql)[0]["value"])
        values = [rows[0]["value"] for rows in fetch_samples(connection, sql, 50, DRAW_COUNT)]
        ratios = [float(value) / expected for value in values if value is not None]
        if len(ratios) >= 5:
            mean_ratio, standard_error = statistics.mean(ratios), statistics.stdev(ratios) / len(ratios) ** 0.5
            is_right &= abs(mean_ratio - 1) <= max(0.1, 4 * standard_error)
            observations.append(f"observed: {len(ratios)} values average {mean_ratio:.1f} ± {standard_error:.1f} times it: {sql}")
report_result(is_right, "\n".join(observations))
