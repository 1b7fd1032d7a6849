"""INT-12: on data without outliers, the mean of a shown estimate is not off by over 10% and four standard errors.

Trigger: an estimate is compounded, by `exp`, as an exponent, or as the base of a high power. The formula is convex, so
it is biased by exp(s²/2), where s is the standard error of its logarithm. It is shown whatever that error.

With --control the formulas compound over a tenth of the periods, so that s is small.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 200
PERIOD_COUNT = 5 if IS_CONTROL else 52
FORMULAS = [
    f"power(1 + avg(growth), {PERIOD_COUNT})",
    f"exp({PERIOD_COUNT} * avg(growth))",
    f"power(2, {1.5 * PERIOD_COUNT} * avg(growth))",
]

generator = random.Random(SEED)
with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE customers (customer_id integer PRIMARY KEY, region integer, growth numeric(8,4))")
    copy_rows(connection, "customers", ((index, index % 2, round(generator.uniform(-0.7, 0.72), 4)) for index in range(4000)))
    is_right = True
    observations = ["expected: shown values that average the true value, or only bounds"]
    for formula in FORMULAS:
        sql = f"SELECT {formula} AS value FROM customers WHERE region = 0"
        expected = float(fetch_exact(connection, sql)[0]["value"])
        values = [rows[0]["value"] for rows in fetch_samples(connection, sql, 20, DRAW_COUNT)]
        ratios = [float(value) / expected for value in values if value is not None]
        if len(ratios) >= 5:
            mean_ratio, standard_error = statistics.mean(ratios), statistics.stdev(ratios) / len(ratios) ** 0.5
            is_right &= abs(mean_ratio - 1) <= max(0.1, 4 * standard_error)
            observations.append(f"observed: {len(ratios)} values average {mean_ratio:.2f} ± {standard_error:.2f} times it: {sql}")
report_result(is_right, "\n".join(observations))
