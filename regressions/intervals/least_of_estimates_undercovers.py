"""P2, INT-1 (docs/accuracy.md): the intervals of every query contain the true value at least 93% of the time.

Trigger: the worst and the best week of a year, as least() and greatest() of 52 weekly columns of a pivot. The data is
uniform, without outliers. Each column gets a 95% interval of its own, and the result takes the most extreme of their ends.

With --control the same values are computed as min() and max() over GROUP BY week.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, contains_value, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 400
SAMPLE_PERCENT = 10
# With independent draws and a true coverage of 93%, a result below this has a probability under 1e-4.
MIN_COVERAGE = 0.87
WEEKLY_TOTALS = ", ".join(f"sum(amount) FILTER (WHERE week = {week})" for week in range(52))
WEEKLY_MEANS = WEEKLY_TOTALS.replace("sum(", "avg(")
if IS_CONTROL:
    SQL = (
        "SELECT min(revenue) AS least_revenue, max(mean_amount) AS greatest_mean"
        " FROM (SELECT sum(amount) AS revenue, avg(amount) AS mean_amount FROM sales GROUP BY week) AS weeks"
    )
else:
    SQL = f"SELECT least({WEEKLY_TOTALS}) AS least_revenue, greatest({WEEKLY_MEANS}) AS greatest_mean FROM sales"

generator = random.Random(SEED)
sales = [(customer_id, generator.randrange(52), generator.randrange(10, 20)) for customer_id in range(400000)]

with start_cluster(2, 400) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (customer_id integer, week integer, amount integer) DISTRIBUTED BY (customer_id)"
    )
    copy_rows(connection, "sales", sales)
    expected = fetch_exact(connection, SQL)[0]
    rows = [rows[0] for rows in fetch_samples(connection, SQL, SAMPLE_PERCENT, DRAW_COUNT)]

is_right = True
observations = [
    f"expected: at least 93% coverage in {DRAW_COUNT} independent samples of {SAMPLE_PERCENT}% of the partitions"
]
for column in ["least_revenue", "greatest_mean"]:
    misses = [row for row in rows if not contains_value(row, column, expected[column])]
    is_right &= len(misses) <= (1 - MIN_COVERAGE) * DRAW_COUNT
    example = "".join(
        f"; {row[column]} [{row[column + '_low']}, {row[column + '_high']}] {row['_status']},"
        f" true value {expected[column]}"
        for row in misses[:1]
    )
    observations.append(f"observed: {column}: {DRAW_COUNT - len(misses)} of {DRAW_COUNT} intervals cover{example}")
report_result(is_right, "\n".join(observations))
