"""INT-12: on data without outliers, the mean of a shown estimate is not off by over 10% and four standard errors.

Trigger: `abs` or `greatest(..., 0)` of a mean that is about one standard error from 0. The value is shown only if its
bounds exclude 0, which selects the samples that overestimate it.

With --control the mean is about six standard errors from 0.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 150
MEAN = 4 if IS_CONTROL else 0.7

generator = random.Random(SEED)
products = []
for pair_index in range(2000):
    deviation = generator.randrange(5000) / 100
    products += [(2 * pair_index, pair_index % 2, MEAN + deviation), (2 * pair_index + 1, pair_index % 2, MEAN - deviation)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE products (product_id integer PRIMARY KEY, region integer, change numeric(8,2))")
    copy_rows(connection, "products", products)
    is_right = True
    observations = ["expected: shown values that average the true value, or only bounds"]
    for formula in ("abs(avg(change))", "greatest(avg(change), 0)"):
        sql = f"SELECT {formula} AS value FROM products WHERE region = 0"
        expected = float(fetch_exact(connection, sql)[0]["value"])
        values = [rows[0]["value"] for rows in fetch_samples(connection, sql, 50, DRAW_COUNT)]
        ratios = [float(value) / expected for value in values if value is not None]
        if len(ratios) >= 5:
            mean_ratio, standard_error = statistics.mean(ratios), statistics.stdev(ratios) / len(ratios) ** 0.5
            is_right &= abs(mean_ratio - 1) <= max(0.1, 4 * standard_error)
            observations.append(f"observed: {len(ratios)} values average {mean_ratio:.2f} ± {standard_error:.2f} times it: {sql}")
report_result(is_right, "\n".join(observations))
