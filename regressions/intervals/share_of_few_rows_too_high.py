"""P2: the estimate of a share is near the true value on average, also in a group of a few rows.

Each product has one sale in each of four stores. With --control, it has 200 in each.

Expected: at 10% of the partitions, the shown shares average 0.25 within 20%. With the bug, most products are seen in
one store only, whose share is shown as 1, inside valid bounds.
"""

from harness import IS_CONTROL, report_result, start_cluster
from interval_checks import fetch_samples, open_session

PRODUCT_COUNT = 10 if IS_CONTROL else 2000
QUERY = """SELECT product, store, sum(amount) / sum(sum(amount)) OVER (PARTITION BY product) AS value
    FROM sales GROUP BY product, store"""

with start_cluster(2, 50) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, product integer, store integer, amount integer)")
    connection.execute(
        f"INSERT INTO sales SELECT i, i / 4 % {PRODUCT_COUNT}, i % 4, 100 FROM generate_series(0, 7999) AS g (i)"
    )
    (rows,) = fetch_samples(connection, QUERY, 10, 1)
shares = [float(row["value"]) for row in rows if row["value"] is not None]
report_result(
    abs(sum(shares) - 0.25 * len(shares)) <= 0.05 * len(shares), f"{len(shares)} shares add up to {sum(shares):.0f}"
)
