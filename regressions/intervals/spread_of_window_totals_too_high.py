"""INT-12 (docs/internals/estimation.md, "Which values have an estimate"): a variance over estimates is shown only where
its bias is under 5%.

Trigger: the variance between groups, as in an analysis of variance, is var_pop of a window's mean over the rows. The
shown value is mostly the sampling error of those means. The data has no outliers.

With --control the means are the groups of a GROUP BY. All groups have the same size, so the value is the same.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 40
MEANS = "avg(amount) AS mean FROM sales GROUP BY store" if IS_CONTROL else "avg(amount) OVER (PARTITION BY store) AS mean FROM sales"
SQL = f"SELECT var_pop(mean) AS value FROM (SELECT {MEANS}) AS means"

generator = random.Random(SEED)
with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (sale_id integer PRIMARY KEY, store integer, amount integer)")
    copy_rows(connection, "sales", ((index, index % 20, generator.randrange(10, 100)) for index in range(10000)))
    expected = float(fetch_exact(connection, SQL)[0]["value"])
    values = [rows[0]["value"] for rows in fetch_samples(connection, SQL, 30, DRAW_COUNT)]

ratios = [float(value) / expected for value in values if value is not None]
if len(ratios) < 5:
    report_result(True, f"{len(ratios)} of {DRAW_COUNT} samples show a value")
mean_ratio, standard_error = statistics.mean(ratios), statistics.stdev(ratios) / len(ratios) ** 0.5
report_result(
    abs(mean_ratio - 1) <= max(0.1, 4 * standard_error),
    f"expected: shown values that average {expected:.2f}, or only bounds\n"
    f"observed: {len(ratios)} values average {mean_ratio:.2f} ± {standard_error:.2f} times it",
)
