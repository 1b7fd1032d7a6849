"""P2, INT-3: the intervals of a moving frame, of `lag` with an offset and of `nth_value` cover the true value.

2% of the partitions are missing, so a frame of 30 rows lacks one of them in about 45% of the cases.
With --control, each function reads only one neighbor.

Expected: at least 90% of the intervals cover. With the bug, a missing neighbor counts as rare whatever the frame's length.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

ROW_COUNT = 2_000
OFFSET = 1 if IS_CONTROL else 30
FUNCTIONS = [
    f"avg(amount) OVER (ORDER BY sale_id ROWS {OFFSET} PRECEDING)",
    f"lag(amount, {OFFSET}) OVER (ORDER BY sale_id)",
    f"nth_value(amount, {OFFSET}) OVER (PARTITION BY sale_id / 100 ORDER BY sale_id)",
]

generator = random.Random(SEED)
coverages = []
with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY, amount integer)")
    copy_rows(connection, "sales", ((index, generator.randrange(10_000)) for index in range(ROW_COUNT)))
    for function in FUNCTIONS:
        query = f"SELECT sale_id, {function} AS value FROM sales"
        covered_count, interval_count, _, example = measure_coverage(connection, query, 98, 10, key="sale_id")
        coverages.append(covered_count / interval_count)
        print(f"{function}: {covered_count} of {interval_count} intervals cover; {example}")
report_result(min(coverages) >= 0.9, f"lowest coverage: {min(coverages):.1%}")
