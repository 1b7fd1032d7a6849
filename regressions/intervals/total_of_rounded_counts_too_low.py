"""INT-12 (docs/internals/estimation.md, "Which values have an estimate"): a shown estimate is not biased.

Trigger: a total of the counts of small groups by a broadcast's join key, as an aggregate and as a window. With 70% of
the partitions, each group's count of 1 is scaled to 1.43 and rounded to 1 before it is added. The data has no outliers.

With --control the groups have sum(1.000) instead of count(*), which is the same value with three decimals.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 10
COUNT = "sum(1.000)" if IS_CONTROL else "count(*)"
GROUPS = "FROM sales JOIN products USING (product_id) GROUP BY product_id, day"
QUERIES = [
    f"SELECT sum(sale_count) AS value, max(sale_count) FROM (SELECT {COUNT} AS sale_count {GROUPS}) AS days",
    f"SELECT product_id, day, sum({COUNT}) OVER () AS value {GROUPS} ORDER BY product_id, day LIMIT 5",
]

generator = random.Random(SEED)
with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("""
        CREATE TABLE products (product_id integer PRIMARY KEY);
        CREATE TABLE sales (sale_id bigint PRIMARY KEY, product_id integer, day integer)""")
    copy_rows(connection, "products", ((index,) for index in range(1000)))
    copy_rows(connection, "sales", ((1000 + index, generator.randrange(1000), generator.randrange(365)) for index in range(6000)))
    is_right = True
    observations = ["expected: shown values that average the true value, or only bounds"]
    for sql in QUERIES:
        expected = float(fetch_exact(connection, sql)[0]["value"])
        answers = [[row["value"] for row in rows if row["value"] is not None] for rows in fetch_samples(connection, sql, 70, DRAW_COUNT)]
        ratios = [float(values[0]) / expected for values in answers if values]
        if len(ratios) >= 5:
            mean_ratio, standard_error = statistics.mean(ratios), statistics.stdev(ratios) / len(ratios) ** 0.5
            is_right &= abs(mean_ratio - 1) <= max(0.1, 4 * standard_error)
            observations.append(f"observed: {len(ratios)} values average {mean_ratio:.2f} ± {standard_error:.2f} times it: {sql}")
report_result(is_right, "\n".join(observations))
