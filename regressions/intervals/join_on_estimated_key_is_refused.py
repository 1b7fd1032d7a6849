"""P3: a query is answered whenever 1% of the partitions respond.

At 90%, a query counts the sales on the days on which over 50 products were first sold. There are 400,000 sales.
With --control, the subquery groups by a stored date instead of `min(day)`.

Expected: an answer from 90% of the partitions within the default deadline.
With the bug, the join compares bounds instead of hashing: 53000, 54000, or an answer from 1 partition.
"""

import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

DAYS = "SELECT day FROM sales" if IS_CONTROL else "SELECT min(day) AS day FROM sales GROUP BY sku"
QUERY = f"SELECT count(*) FROM sales WHERE day IN (SELECT day FROM ({DAYS}) days GROUP BY day HAVING count(*) > 50)"

with start_cluster(2, 64) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, sku integer, day date) DISTRIBUTED BY (id)")
    for offset in range(0, 400000, 100000):
        connection.execute(
            "INSERT INTO sales SELECT i, i::bigint * i % 1000003 % 10000, date '2020-01-01' + i * 37 % 1999"
            f" FROM generate_series({offset + 1}, {offset + 100000}) i"
        )
    connection.execute("SET cohash.sample_percent = 90")
    outcomes = []
    for _ in range(4):
        start_time = time.monotonic()
        try:
            outcome = f"{fetch_records(connection, QUERY)[0]['_partitions_included']} partitions"
        except psycopg.Error as error:
            outcome = error.sqlstate
        outcomes.append((outcome, round(time.monotonic() - start_time, 2)))
report_result(all(outcome == "58 partitions" for outcome, _ in outcomes[1:]), f"(outcome, seconds): {outcomes}")
