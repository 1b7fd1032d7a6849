"""INT-1 (docs/accuracy.md): the intervals of every query contain the true value at least 93% of the time.

Trigger: one value depends on comparisons of 24 similar totals of one row, without LEAST or GREATEST: their maximum
after an unpivot by CASE, and the number of them above a target. Each total has its own 95% interval, so one of
them misses in nearly half of the samples. The data has no outliers.

With --control the totals are the groups of a GROUP BY, which get simultaneous intervals.
"""

from harness import IS_CONTROL, report_result, start_cluster
from interval_checks import measure_coverage, open_session

DRAW_COUNT = 150
# With independent draws and a true coverage of 93%, a result below this has a probability under 1e-6.
MIN_COVERAGE = 0.8
HOURS = range(24)
GROUPS = "(SELECT sum(amount) AS total FROM visits GROUP BY hour) AS totals"
COLUMNS = ", ".join(f"sum(amount) FILTER (WHERE hour = {hour}) AS total_{hour}" for hour in HOURS)
PIVOT = f"(SELECT {COLUMNS} FROM visits) AS totals"
BRANCHES = " ".join(f"WHEN {hour} THEN total_{hour}" for hour in HOURS)
FLAGS = " + ".join(f"(total_{hour} > 20000)::integer" for hour in HOURS)
QUERIES = {
    "the largest total": f"SELECT max(total) AS value FROM {GROUPS}"
    if IS_CONTROL
    else f"SELECT max(CASE hour {BRANCHES} END) AS value FROM {PIVOT}, generate_series(0, 23) AS hour",
    "the totals above the target": f"SELECT sum((total > 20000)::integer) AS value FROM {GROUPS}"
    if IS_CONTROL
    else f"SELECT {FLAGS} AS value FROM {PIVOT}",
}

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE visits (visit_id integer PRIMARY KEY, hour integer, amount integer)")
    connection.execute("INSERT INTO visits SELECT n, n % 24, 10 FROM generate_series(0, 47999) AS n")
    is_right = True
    observations = [f"expected: at least 93% coverage in {DRAW_COUNT} independent samples of 20% of the partitions"]
    for name, sql in QUERIES.items():
        covered_count, interval_count, _, example = measure_coverage(connection, sql, 20, DRAW_COUNT)
        is_right &= covered_count >= MIN_COVERAGE * interval_count
        observations.append(f"observed: {name}: {covered_count} of {interval_count} intervals cover; {example}")
report_result(is_right, "\n".join(observations))
