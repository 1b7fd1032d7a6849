"""INT-1, INT-4 (docs/accuracy.md): the intervals of every query contain the true value at least 93% of the
time, and allow for large missing customers.

Trigger: only one of the groups has an interval in the result, in ways that 517c5828 does not recognize: a nullable
budget of an inner join, a CASE beside the total, a CASE whose condition also reads a total, a far lag, and a LIMIT
whose first sort key is a comparison on which all groups tie.
One customer with 60 ordinary lines buys only product 0; 30 customers of the same size buy many products.
The allowance for unseen customers is still divided among all 200 groups.

With --control each query selects product 0 before it groups.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

DRAW_COUNT = 40
# With independent draws and a true coverage of 93%, a result below this has a probability under 1e-5.
MIN_COVERAGE = 0.7
SALES = "(SELECT * FROM sales WHERE product_id = 0) AS sales" if IS_CONTROL else "sales"
QUERIES = [
    f"SELECT product_id, sum(amount) - budget AS value FROM {SALES} JOIN budgets USING (product_id) GROUP BY 1, budget",
    f"SELECT product_id, sum(amount) - CASE product_id WHEN 0 THEN 1000 END AS value FROM {SALES} GROUP BY 1",
    f"SELECT product_id, CASE WHEN product_id = 0 OR sum(amount) < 0 THEN sum(amount) END AS value FROM {SALES} GROUP BY 1",
    f"SELECT product_id, lag(sum(amount), {0 if IS_CONTROL else 199}) OVER (ORDER BY product_id) AS value"
    f" FROM {SALES} GROUP BY 1",
    f"SELECT product_id, sum(amount) AS value FROM {SALES} GROUP BY 1 ORDER BY count(*) > 5 DESC, 1 LIMIT 1",
]

generator = random.Random(SEED)
sales = [(line // 4, generator.randrange(200), generator.randrange(10, 20)) for line in range(24000)]
sales += [(-1, 0, 19)] * 60
sales += [(-10 - line % 30, generator.randrange(1, 200), 19) for line in range(30 * 62)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (customer_id integer, product_id integer, amount integer) DISTRIBUTED BY (customer_id)"
    )
    connection.execute("CREATE TABLE budgets (product_id integer PRIMARY KEY, budget integer) DISTRIBUTED REPLICATED")
    copy_rows(connection, "budgets", ((index, None if index else 1000) for index in range(200)))
    copy_rows(connection, "sales", sales)
    is_right = True
    observations = [f"expected: at least 93% coverage in {DRAW_COUNT} independent samples of 50% of the partitions"]
    for sql in QUERIES:
        covered_count, interval_count, _, example = measure_coverage(connection, sql, 50, DRAW_COUNT, key="product_id")
        is_right &= covered_count >= MIN_COVERAGE * interval_count
        observations.append(f"observed: {covered_count} of {interval_count} intervals cover; {example}: {sql}")
report_result(is_right, "\n".join(observations))
