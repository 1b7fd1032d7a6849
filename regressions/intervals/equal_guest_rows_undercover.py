"""P2, INT-4 (docs/accuracy.md): 95% intervals contain the true value at least 93% of the time.

Trigger: a colocated table without a primary key has guest sales, whose parent key is NULL, and many
of them are equal (the same product at its list price). Equal rows are hashed to one partition, but the
manifest records each of them as a family of one row, so no interval allows for their joint absence.

With --control each sale also has a distinct receipt number, so that no two rows are equal.
"""

import random

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import SEED, measure_coverage, open_session

DRAW_COUNT = 300
CUSTOMER_COUNT = 5000
# With independent draws and a true coverage of 93%, a result below this has a probability under 1e-12.
MIN_COVERAGE = 0.8
QUERIES = [
    ("SELECT sum(amount) AS value FROM sales WHERE product_id = 3", None),
    ("SELECT product_id, sum(amount) AS value FROM sales GROUP BY product_id", "product_id"),
]

generator = random.Random(SEED)
customer_ids = [generator.randrange(CUSTOMER_COUNT) for _ in range(20000)] + [None] * 10000
sales = []
for index, customer_id in enumerate(customer_ids):
    product_id = generator.randrange(20)
    sales.append((customer_id, product_id, 10 + product_id, index if IS_CONTROL else 0))

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id)")
    connection.execute(
        "CREATE TABLE sales (customer_id bigint, product_id integer, amount integer, receipt_number integer)"
        " COLOCATE WITH customers (customer_id)"
    )
    copy_rows(connection, "customers", [(customer_id,) for customer_id in range(CUSTOMER_COUNT)])
    copy_rows(connection, "sales", sales)
    is_right = True
    observations = [f"expected: at least 93% coverage in {DRAW_COUNT} independent samples of 50% of the partitions"]
    for sql, key in QUERIES:
        covered_count, interval_count, _, example = measure_coverage(connection, sql, 50, DRAW_COUNT, key=key)
        is_right &= covered_count >= MIN_COVERAGE * interval_count
        observations.append(f"observed: {sql}: {covered_count} of {interval_count} intervals cover; {example}")
report_result(is_right, "\n".join(observations))
