"""INT-2, INT-1: an interval has zero width only if its value is proven, and covers at least 93%.

UNION and SELECT DISTINCT remove duplicates from rows of estimates. With --control, the queries use
UNION ALL and no DISTINCT, and have the same true results.

Expected: no zero-width interval excludes the true value, and each query covers at least 80%.
"""

import random

from harness import IS_CONTROL, copy_rows, fetch_records, report_result, start_cluster

UNION = "UNION ALL" if IS_CONTROL else "UNION"
DISTINCT = "" if IS_CONTROL else "DISTINCT"
TOTALS = (
    f"SELECT 'web' AS label, sum(amount) AS total FROM orders WHERE channel = 'web' {UNION} "
    "SELECT 'store', sum(amount) FROM orders WHERE channel = 'store'"
)
QUERIES = {
    "union": TOTALS,
    "distinct": f"SELECT {DISTINCT} channel AS label, sum(amount) AS total FROM orders GROUP BY channel",
    "sum of union": f"SELECT 'both' AS label, sum(total) AS total FROM ({TOTALS}) AS totals",
}
DRAW_COUNT = 40

with start_cluster(2, 64) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE orders (id bigint PRIMARY KEY, channel text, amount integer) DISTRIBUTED BY (id)")
    generator = random.Random(1)
    copy_rows(
        connection,
        "orders",
        ((index, generator.choice(["web", "store", "phone"]), generator.randint(1, 100)) for index in range(20_000)),
    )
    is_right, observations = True, []
    for name, sql in QUERIES.items():
        connection.execute("SET cohash.sample_percent = 100")
        expected = {row["label"]: row["total"] for row in fetch_records(connection, sql)}
        connection.execute("SET cohash.sample_percent = 50")
        rows = [row for _ in range(DRAW_COUNT) for row in fetch_records(connection, sql) if row["total"] is not None]
        misses = [
            row
            for row in rows
            if (row["total_low"] is not None and row["total_low"] > expected[row["label"]])
            or (row["total_high"] is not None and row["total_high"] < expected[row["label"]])
        ]
        zero_width_count = sum(row["total_low"] == row["total_high"] for row in misses)
        is_right &= zero_width_count == 0 and len(misses) <= 0.2 * len(rows)
        observations.append(
            f"{name}: {len(misses)} of {len(rows)} intervals miss, {zero_width_count} with zero width, "
            f"statuses {sorted({row['_status'] for row in rows})}"
        )
report_result(is_right, "; ".join(observations))
