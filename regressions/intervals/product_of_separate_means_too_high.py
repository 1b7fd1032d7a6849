"""INT-12 (docs/internals/estimation.md, "Formulas whose errors cancel"): a product of two values that may be near 0 is
only bounded where their covariance biases it, and a shown estimate is not biased.

Trigger: the factors come from two subqueries, from a group and a window, or from a mean and a median. Their errors are
correlated, so the shown product is mostly the squared sampling error. The data has no outliers.

With --control the first product is computed in one aggregation, with FILTER.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 100
PRODUCT_COUNT = 4000
QUERIES = [
    """SELECT (SELECT avg(change) FROM products WHERE region < 3) * (SELECT avg(change) FROM products WHERE region < 2) AS value""",
    """SELECT region, sum(change) * sum(sum(change)) OVER () AS value FROM products WHERE region < 2
       GROUP BY region ORDER BY region""",
    """SELECT avg(change) * percentile_cont(0.5) WITHIN GROUP (ORDER BY change) AS value FROM products WHERE region = 0""",
]
CONTROL_QUERIES = ["SELECT avg(change) * avg(change) FILTER (WHERE region < 2) AS value FROM products WHERE region < 3"]

generator = random.Random(SEED)
products = []
for pair_index in range(PRODUCT_COUNT // 2):
    deviation = generator.randrange(5000) / 100
    products += [(2 * pair_index, pair_index % 4, 0.3 + deviation), (2 * pair_index + 1, pair_index % 4, 0.3 - deviation)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE products (product_id integer PRIMARY KEY, region integer, change numeric(8,2))")
    copy_rows(connection, "products", products)
    is_right = True
    observations = ["expected: shown values that average the true value, or only bounds"]
    for sql in CONTROL_QUERIES if IS_CONTROL else QUERIES:
        expected = float(fetch_exact(connection, sql)[0]["value"])
        values = [rows[0]["value"] for rows in fetch_samples(connection, sql, 30, DRAW_COUNT)]
        ratios = [float(value) / expected for value in values if value is not None]
        if len(ratios) >= 5:
            mean_ratio, standard_error = statistics.mean(ratios), statistics.stdev(ratios) / len(ratios) ** 0.5
            is_right &= abs(mean_ratio - 1) <= max(0.1, 4 * standard_error)
            observations.append(f"observed: {len(ratios)} values average {mean_ratio:.1f} ± {standard_error:.1f} times it: {sql}")
report_result(is_right, "\n".join(observations))
