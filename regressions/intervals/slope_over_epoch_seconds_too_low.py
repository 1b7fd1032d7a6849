"""INT-12 (docs/internals/estimation.md, "Totals and formulas"): a shown estimate is not biased.

Trigger: the trend and the spread of one minute of events, with the time as extract(epoch FROM ...). The estimate
subtracts sums of squares near 3e18 per row in doubles, whose rounding exceeds the variance of 300. The data has no
outliers, and the exact answer is right.

With --control the time is counted from the start of that minute, which changes neither value.
"""

import statistics

from harness import IS_CONTROL, report_result, start_cluster
from interval_checks import fetch_exact, fetch_samples, open_session

DRAW_COUNT = 40
SECONDS = "extract(epoch FROM created)" + (" - 1704067200" if IS_CONTROL else "")

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE events (event_id integer PRIMARY KEY, created timestamp, latency integer)")
    connection.execute("""
        INSERT INTO events SELECT n, timestamp '2024-01-01' + n % 60 * interval '1 second', 100 + n % 60 + n % 7
        FROM generate_series(1, 12000) AS n""")
    is_right = True
    observations = ["expected: values within 20% of the true value, or only bounds; the sampling error is about 1%"]
    for formula in (f"regr_slope(latency, {SECONDS})", f"corr(latency, {SECONDS})", f"stddev({SECONDS})"):
        sql = f"SELECT {formula} AS value FROM events WHERE latency > 100"
        expected = float(fetch_exact(connection, sql)[0]["value"])
        rows = [rows[0] for rows in fetch_samples(connection, sql, 60, DRAW_COUNT) if rows[0]["value"] is not None]
        ratios = [float(row["value"]) / expected for row in rows]
        wrong_count = sum(abs(ratio - 1) > 0.2 for ratio in ratios)
        is_right &= wrong_count == 0
        if ratios:
            observations.append(
                f"observed: {formula}: {wrong_count} of {len(ratios)} are further off, and average {statistics.mean(ratios):.2f} times it; "
                f"{rows[0]['value']} [{rows[0]['value_low']}, {rows[0]['value_high']}] {rows[0]['_status']}"
            )
report_result(is_right, "\n".join(observations))
