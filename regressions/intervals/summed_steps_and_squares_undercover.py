"""INT-1 (docs/accuracy.md): the intervals of every query contain the true value at least 93% of the time.

Trigger: one value adds 24 nonlinear terms, each of one total of a row: squared deviations as in a chi-square test,
integer quotients, signs, or thresholds on scalar subqueries. The terms do not share the error rate, and the errors of
the squares do not cancel. The data has no outliers.

With --control the totals are the groups of a GROUP BY, which get simultaneous intervals.
"""

from harness import IS_CONTROL, report_result, start_cluster
from interval_checks import measure_coverage, open_session

DRAW_COUNT = 50
# With independent draws and a true coverage of 93%, a result below this has a probability under 1e-5.
MIN_COVERAGE = 0.72
HOURS = range(24)
GROUPS = "(SELECT sum(amount) AS total FROM visits GROUP BY hour) AS totals"
COLUMNS = ", ".join(f"sum(amount) FILTER (WHERE hour = {hour}) AS total_{hour}" for hour in HOURS)
PIVOT = f"FROM (SELECT {COLUMNS} FROM visits) AS totals"
# The term, the total of an hour, and the FROM clause.
CASES = [
    ("power({} - 10000, 2)", "total_{}", PIVOT),
    ("{} / 10001", "total_{}", PIVOT),
    ("sign({} - 10000.5)", "total_{}", PIVOT),
    ("({} > 10000)::integer", "(SELECT sum(amount) FROM visits WHERE hour = {})", ""),
]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE visits (visit_id integer PRIMARY KEY, hour integer, amount integer)")
    connection.execute("INSERT INTO visits SELECT n, n % 24, 10 FROM generate_series(0, 23999) AS n")
    is_right = True
    observations = [f"expected: at least 93% coverage in {DRAW_COUNT} independent samples of 30% of the partitions"]
    for term, total, source in CASES:
        terms = " + ".join(term.format(total.format(hour)) for hour in HOURS)
        sql = f"SELECT sum({term.format('total')}) AS value FROM {GROUPS}" if IS_CONTROL else f"SELECT {terms} AS value {source}"
        covered_count, interval_count, _, example = measure_coverage(connection, sql, 30, DRAW_COUNT)
        is_right &= covered_count >= MIN_COVERAGE * interval_count
        observations.append(f"observed: {term.format('total')}: {covered_count} of {interval_count} intervals cover; {example}")
report_result(is_right, "\n".join(observations))
