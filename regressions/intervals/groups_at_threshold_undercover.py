"""P2: a count of the groups on each side of a threshold covers its true value.

Many groups have exactly the threshold's 30 rows. With --control, the threshold is 33, which few groups are near.

Expected: at 90% of the partitions, at least 85% of the intervals cover. With the bug, about 68% do.
"""

from harness import IS_CONTROL, report_result, start_cluster
from interval_checks import fetch_exact, fetch_samples, open_session

DRAW_COUNT = 200
STATEMENTS = [
    "CREATE TABLE sales (id integer PRIMARY KEY, product_id integer)",
    "INSERT INTO sales SELECT i, i * i % 1009 % 101 FROM generate_series(1, 3000) AS g (i)",
]
QUERY = f"""SELECT label, count(*) AS value FROM (
    SELECT CASE WHEN count(*) > {33 if IS_CONTROL else 30} THEN 'large' ELSE 'small' END AS label
    FROM sales GROUP BY product_id) AS products GROUP BY label"""


def contains_value(row, value):
    low, high = row["value_low"], row["value_high"]
    return (low is None or low <= value) and (high is None or value <= high)


with start_cluster(2, 32) as cluster, open_session(cluster) as connection:
    for statement in STATEMENTS:
        connection.execute(statement)
    expected = {row["label"]: row["value"] for row in fetch_exact(connection, QUERY)}
    results = [
        contains_value(row, expected[row["label"]])
        for rows in fetch_samples(connection, QUERY, 90, DRAW_COUNT)
        for row in rows
    ]
report_result(sum(results) >= 0.85 * len(results), f"{sum(results)} of {len(results)} intervals cover")
