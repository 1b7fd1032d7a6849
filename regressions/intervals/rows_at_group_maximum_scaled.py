"""P2: the estimate of the rows that hold the maximum of their group is near the true value.

With --control, the query finds those rows by their rank.

Expected: at 50% of the partitions, each estimate is within 20% of the true value, or else NULL in an `uncertain` row
whose bounds contain that value. With the bug, it is at least 1.4 times the true value, inside valid bounds.
"""

from harness import IS_CONTROL, report_result, start_cluster
from interval_checks import fetch_exact, fetch_samples, is_close_or_only_bounded, open_session

DRAW_COUNT = 10
STATEMENTS = [
    "CREATE TABLE offers (offer_id integer PRIMARY KEY, product_id integer, price integer)",
    "INSERT INTO offers SELECT i, i % 500, i FROM generate_series(1, 4000) AS g (i)",
]
CONDITION = (
    "rank() OVER (PARTITION BY product_id ORDER BY price DESC) AS position FROM offers) AS o WHERE position = 1"
    if IS_CONTROL
    else "max(price) OVER (PARTITION BY product_id) AS max_price FROM offers) AS o WHERE price = max_price"
)
QUERY = f"SELECT count(*) AS value FROM (SELECT price, {CONDITION}"

with start_cluster(2, 50) as cluster, open_session(cluster) as connection:
    for statement in STATEMENTS:
        connection.execute(statement)
    expected = fetch_exact(connection, QUERY)[0]["value"]
    rows = [row for (row,) in fetch_samples(connection, QUERY, 50, DRAW_COUNT)]
wrong_values = [row["value"] for row in rows if not is_close_or_only_bounded(row, expected)]
report_result(not wrong_values, f"the wrong estimates of a true {expected} are {wrong_values}")
