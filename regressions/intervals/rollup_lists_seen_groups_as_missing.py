"""INT-1, INT-2 (docs/answers.md, "Row status"): a `possibly_missing` row is a group that was not seen or narrowly
failed a condition, and its bounds are known bounds of that group.

Trigger: GROUP BY ROLLUP of a key with few possible values. Each seen group and the grand total are listed a
second time as `possibly_missing`, with an upper bound far below their true values.

With --control the query has a plain GROUP BY.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, contains_value, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 10
SQL = f"SELECT quarter, sum(amount) AS value FROM sales GROUP BY {'quarter' if IS_CONTROL else 'ROLLUP (quarter)'}"

generator = random.Random(SEED)
with start_cluster(2, 50) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY, quarter integer NOT NULL, amount integer)")
    copy_rows(
        connection, "sales", ((index, generator.randrange(1, 5), generator.randrange(10, 20)) for index in range(10000))
    )
    expected = {row["quarter"]: row["value"] for row in fetch_exact(connection, SQL)}
    rows = [row for rows in fetch_samples(connection, SQL, 90, DRAW_COUNT) for row in rows]

misses = [
    f"quarter {row['quarter']}: [{row['value_low']}, {row['value_high']}], true value {expected[row['quarter']]}"
    for row in rows
    if row["_status"] == "possibly_missing"
    and row["quarter"] in expected
    and not contains_value(row, "value", expected[row["quarter"]])
]
report_result(
    not misses,
    f"expected: {len(expected) * DRAW_COUNT} rows in {DRAW_COUNT} samples of 90%\n"
    f"observed: {len(rows)} rows, of which {len(misses)} are possibly missing and exclude their true value; {misses[:5]}",
)
