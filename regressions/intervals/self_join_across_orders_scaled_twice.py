"""P2: the estimate of a broadcast self-join is near the true value if its pairs belong to one customer.

With --control, both lines of each pair are in one order.

Expected: at 50% of the partitions, the mean estimate is within 20% of the true value. With the bug, it is at least
1.4 times that, inside valid bounds.
"""

from harness import IS_CONTROL, report_result, start_cluster
from interval_checks import fetch_exact, fetch_samples, open_session

DRAW_COUNT = 10
ORDER_ID = "i / 4 * 4" if IS_CONTROL else "i"
STATEMENTS = [
    "CREATE TABLE customers (customer_id integer PRIMARY KEY)",
    "CREATE TABLE orders (order_id integer PRIMARY KEY, customer_id integer) COLOCATE WITH customers (customer_id)",
    "CREATE TABLE lines (line_id integer PRIMARY KEY, order_id integer, card integer) COLOCATE WITH orders (order_id)",
    "INSERT INTO customers SELECT i FROM generate_series(0, 999) AS g (i)",
    "INSERT INTO orders SELECT i, i / 4 FROM generate_series(0, 3999) AS g (i)",
    f"INSERT INTO lines SELECT i, {ORDER_ID}, i / 4 FROM generate_series(0, 3999) AS g (i)",
]
QUERY = "SELECT count(*) AS value FROM lines a JOIN lines b ON a.card = b.card AND a.line_id < b.line_id"

with start_cluster(2, 50) as cluster, open_session(cluster) as connection:
    for statement in STATEMENTS:
        connection.execute(statement)
    expected = fetch_exact(connection, QUERY)[0]["value"]
    mean = sum(row["value"] for (row,) in fetch_samples(connection, QUERY, 50, DRAW_COUNT)) / DRAW_COUNT
report_result(abs(mean / expected - 1) <= 0.2, f"the mean estimate is {mean:.0f} for a true {expected}")
