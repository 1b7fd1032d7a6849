"""INT-2 (docs/accuracy.md): an interval has zero width only where the value is proven.

Trigger: an unfiltered variance, whose count and sum the manifest proves. The formula then has two statistical
intervals, and the result is their intersection. If they are disjoint, in about 1% of the samples, the interval
collapses to one rounding step around a wrong value, in a `present` row.

With --control a filter makes all totals estimates.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, contains_value, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 60
MAX_COLLAPSED_RELATIVE_WIDTH = 1e-8
COLUMNS = [f"amount_{index}" for index in range(12)]
SQL = f"""SELECT {", ".join(f"variance({column}) AS {column}" for column in COLUMNS)} FROM sales
    {"WHERE sale_id % 10 <> 0" if IS_CONTROL else ""}"""

generator = random.Random(SEED)
sales = [(index, *(generator.randrange(50, 150) for _ in COLUMNS)) for index in range(10000)]

with start_cluster(2, 50) as cluster, open_session(cluster) as connection:
    connection.execute(f"CREATE TABLE sales (sale_id bigint PRIMARY KEY, {' integer, '.join(COLUMNS)} integer)")
    copy_rows(connection, "sales", sales)
    expected = fetch_exact(connection, SQL)[0]
    rows = [rows[0] for rows in fetch_samples(connection, SQL, 50, DRAW_COUNT)]

misses = [(row, column) for row in rows for column in COLUMNS if not contains_value(row, column, expected[column])]
collapsed = [
    f"[{row[column + '_low']}, {row[column + '_high']}] {row['_status']}, true value {expected[column]}"
    for row, column in misses
    if (row[column + "_high"] - row[column + "_low"]) / expected[column] < MAX_COLLAPSED_RELATIVE_WIDTH
]
report_result(
    not collapsed,
    f"expected: no wrong interval with a relative width under {MAX_COLLAPSED_RELATIVE_WIDTH}\n"
    f"observed: {len(misses)} of {len(rows) * len(COLUMNS)} intervals miss, and {len(collapsed)} of them are that narrow;"
    f" {collapsed[:2]}",
)
