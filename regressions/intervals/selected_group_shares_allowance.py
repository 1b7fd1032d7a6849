"""P2, INT-1, INT-4 (docs/accuracy.md): the intervals of every query contain the true value at least 93% of the
time, and allow for large missing customers.

Trigger: a query groups the sales by 200 products and then keeps one product, by a join to a watch list, a correlated
subquery, or a filter above a window. One customer with 60 ordinary lines buys only that product; 30 customers of the
same size buy many. The allowance for unseen customers is still divided among all 200 groups.

With --control each query selects the product before it groups, which gives the same exact results.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

DRAW_COUNT = 300
# With independent draws and a true coverage of 93%, a result below this has a probability under 1e-12.
MIN_COVERAGE = 0.8
SALES = "(SELECT * FROM sales WHERE product_id = 0) AS sales" if IS_CONTROL else "sales"
QUERIES = [
    f"SELECT value FROM (SELECT product_id, sum(amount) AS value FROM {SALES} GROUP BY product_id) AS totals JOIN watch_list USING (product_id)",
    f"SELECT (SELECT sum(amount) FROM {SALES} WHERE sales.product_id = watch_list.product_id) AS value FROM watch_list",
    f"SELECT value, total FROM (SELECT product_id, sum(amount) AS value, sum(sum(amount)) OVER () AS total FROM {SALES}"
    " GROUP BY product_id) AS totals WHERE product_id = 0",
]

generator = random.Random(SEED)
sales = [(line // 4, generator.randrange(200), generator.randrange(10, 20)) for line in range(24000)]
sales += [(-1, 0, 19)] * 60
sales += [(-10 - line % 30, generator.randrange(1, 200), 19) for line in range(30 * 62)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (customer_id integer, product_id integer, amount integer) DISTRIBUTED BY (customer_id)"
    )
    connection.execute("CREATE TABLE watch_list (product_id integer PRIMARY KEY) DISTRIBUTED REPLICATED")
    connection.execute("INSERT INTO watch_list VALUES (0)")
    copy_rows(connection, "sales", sales)
    is_right = True
    observations = [f"expected: at least 93% coverage in {DRAW_COUNT} independent samples of 50% of the partitions"]
    for sql in QUERIES:
        covered_count, interval_count, _, example = measure_coverage(connection, sql, 50, DRAW_COUNT)
        is_right &= covered_count >= MIN_COVERAGE * interval_count
        observations.append(f"observed: {covered_count} of {interval_count} intervals cover; {example}: {sql}")
report_result(is_right, "\n".join(observations))
