"""INT-12; docs/accuracy.md says that "the square of a difference" is NULL beside its bounds.

Trigger: the difference is inside the aggregate, or is a sum with a negative column, so the value is not typed as
signed. Its square is shown, and is mostly the squared sampling error. The data has no outliers.

With --control the query squares the difference of the two means, which is the same value.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 80
BASES = ["avg(credit) - avg(cost)"] if IS_CONTROL else ["avg(credit - cost)", "avg(credit) + avg(debit)"]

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
    is_right = True
    observations = ["expected: shown values that average the true value, or only bounds"]
    for base in BASES:
        sql = f"SELECT power({base}, 2) AS value FROM entries WHERE region <> 2"
        expected = fetch_exact(connection, sql)[0]["value"]
        values = [rows[0]["value"] for rows in fetch_samples(connection, sql, 50, DRAW_COUNT)]
        ratios = [value / expected for value in values if value is not None]
        if len(ratios) >= 5:
            mean_ratio, standard_error = statistics.mean(ratios), statistics.stdev(ratios) / len(ratios) ** 0.5
            is_right &= abs(mean_ratio - 1) <= max(0.1, 4 * standard_error)
            observations.append(f"observed: {len(ratios)} values average {mean_ratio:.1f} ± {standard_error:.1f} times it: {sql}")
report_result(is_right, "\n".join(observations))
