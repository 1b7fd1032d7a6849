"""INT-12 (docs/internals/estimation.md, "Which values have an estimate"): the mean of a shown estimate is not
off by over 10% and four standard errors.

Trigger: sales are joined to a partitioned product table, grouped by the join key, and the groups are then
added up or counted. A product in a missing partition forms a group of placeholder rows, which counts as seen
but has no estimate, so the outer aggregate omits it. The data has no outliers.

With --control the product table is replicated.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 20
SAMPLE_PERCENT = 50
GROUPS = "SELECT product_id, sum(quantity * price) AS revenue FROM sales JOIN products USING (product_id) GROUP BY 1"
QUERIES = [
    f"SELECT sum(revenue) AS value FROM ({GROUPS}) AS groups",
    f"SELECT count(*) AS value FROM ({GROUPS}) AS groups",
    f"SELECT sum(revenue) OVER () AS value FROM ({GROUPS}) AS groups",
]

generator = random.Random(SEED)
with start_cluster(2, 50) as cluster, open_session(cluster) as connection:
    distribution = "REPLICATED" if IS_CONTROL else "BY (product_id)"
    connection.execute(f"""
        CREATE TABLE products (product_id integer PRIMARY KEY, price integer) DISTRIBUTED {distribution};
        CREATE TABLE sales (sale_id bigint PRIMARY KEY, product_id integer, quantity integer)""")
    copy_rows(connection, "products", ((index, generator.randrange(10, 20)) for index in range(300)))
    copy_rows(
        connection,
        "sales",
        ((1000 + index, generator.randrange(300), generator.randrange(1, 5)) for index in range(20000)),
    )
    is_right = True
    observations = ["expected: shown values that average the exact one, or only bounds"]
    for sql in QUERIES:
        expected = fetch_exact(connection, sql)[0]["value"]
        rows = [rows[0] for rows in fetch_samples(connection, sql, SAMPLE_PERCENT, DRAW_COUNT)]
        ratios = [float(row["value"] / expected) for row in rows if row["value"] is not None]
        if len(ratios) < 5:
            continue
        mean_ratio = statistics.mean(ratios)
        standard_error = statistics.stdev(ratios) / len(ratios) ** 0.5
        is_right &= abs(mean_ratio - 1) <= max(0.1, 4 * standard_error)
        observations.append(
            f"observed: {sql.split(' AS ')[0]}: {len(ratios)} samples of {SAMPLE_PERCENT}% average {mean_ratio:.2f}"
            f" times {expected} (standard error {standard_error:.3f}); for example {rows[0]['value']}"
            f" [{rows[0]['value_low']}, {rows[0]['value_high']}] {rows[0]['_status']}"
        )
report_result(is_right, "\n".join(observations))
