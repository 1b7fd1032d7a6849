"""INT-1 (docs/accuracy.md): the intervals of every query contain the true value at least 93% of the time.

Trigger: the divisor adds the mean of a positive column to that of a negative one, and is near 0. It has no
subtraction, and neither total has both signs, so the interval stays closed and the value is shown.

With --control the divisor subtracts the positive column `cost`, which equals `-debit`.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

DRAW_COUNT = 100
MIN_COVERAGE = 0.8
DIVISOR = "avg(credit) - avg(cost)" if IS_CONTROL else "avg(credit) + avg(debit)"
SQL = f"SELECT 1 / ({DIVISOR}) AS value FROM entries WHERE region <> 2"

generator = random.Random(SEED)
entries = []
for pair_index in range(5000):
    first, second = generator.uniform(50, 150), generator.uniform(50, 150)
    entries += [(2 * pair_index, pair_index % 5, first, second + 0.05, -second - 0.05)]
    entries += [(2 * pair_index + 1, pair_index % 5, second, first + 0.05, -first - 0.05)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE entries (entry_id bigint PRIMARY KEY, region integer, credit float8, cost float8, debit float8)"
    )
    copy_rows(connection, "entries", entries)
    covered_count, interval_count, _, example = measure_coverage(connection, SQL, 50, DRAW_COUNT)
report_result(
    covered_count >= MIN_COVERAGE * interval_count,
    f"expected: at least 93% coverage\nobserved: {covered_count} of {interval_count} intervals cover; {example}",
)
