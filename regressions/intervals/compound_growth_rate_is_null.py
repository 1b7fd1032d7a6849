"""INT-3, INT-8: only a value without a sound estimate is NULL beside its bounds. 0a9cc515 showed this one.

Trigger: a compound growth rate, power(a / b, 1 / 3) - 1. The power counts as two uses of each total, so the
subtraction of 1 is typed as a formula whose errors cancel.

With --control the query omits the subtraction.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_samples, open_session

DRAW_COUNT = 5
SQL = f"""SELECT power(sum(amount) FILTER (WHERE year = 2026) / sum(amount) FILTER (WHERE year = 2023), 1.0 / 3)
    {"" if IS_CONTROL else "- 1"} AS value FROM sales"""

generator = random.Random(SEED)
sales = [(index, 2023 + index % 4, generator.uniform(50, 150) * 1.07 ** (index % 4)) for index in range(20000)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY, year integer, amount float8)")
    copy_rows(connection, "sales", sales)
    rows = [rows[0] for rows in fetch_samples(connection, SQL, 90, DRAW_COUNT)]

shown_count = sum(row["value"] is not None for row in rows)
report_result(
    shown_count == DRAW_COUNT,
    f"expected: a value in each sample of 90%\nobserved: {shown_count} of {DRAW_COUNT} show one; for example"
    f" {rows[0]['value']} [{rows[0]['value_low']}, {rows[0]['value_high']}] {rows[0]['_status']}",
)
