"""INT-1 (docs/accuracy.md): the intervals of every query contain the true value at least 93% of the time.

Trigger: a formula squares a mean that is 1.5 standard errors from 0: the squared t statistic of a price change, and
the mean times itself. In a sample whose mean is near 0, the derivative vanishes, and the linearized margin with it.
The data has no outliers.

With --control the mean is 15 standard errors from 0.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

DRAW_COUNT = 80
REGION_COUNT = 40
PAIR_COUNT = 500
MEAN = 4.5 if IS_CONTROL else 0.45
# With a true coverage of 93%, the 3,200 intervals have a standard error of 0.5%.
MIN_COVERAGE = 0.91
FORMULAS = ["count(*) * power(avg(change), 2) / var_samp(change)", "avg(change) * avg(change)"]

generator = random.Random(SEED)
changes = []
for region in range(REGION_COUNT):
    for _ in range(PAIR_COUNT):
        deviation = generator.uniform(0, 50)
        changes += [(len(changes), region, MEAN + deviation), (len(changes) + 1, region, MEAN - deviation)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE prices (price_id bigint PRIMARY KEY, region integer, change float8)")
    copy_rows(connection, "prices", changes)
    is_right = True
    observations = [f"expected: at least 93% coverage in {DRAW_COUNT} independent samples of 90% of the partitions"]
    for formula in FORMULAS:
        sql = f"SELECT region, {formula} AS value FROM prices GROUP BY region"
        covered_count, interval_count, _, example = measure_coverage(connection, sql, 90, DRAW_COUNT, key="region")
        is_right &= covered_count >= MIN_COVERAGE * interval_count
        observations.append(f"observed: {formula}: {covered_count} of {interval_count} intervals cover; {example}")
report_result(is_right, "\n".join(observations))
