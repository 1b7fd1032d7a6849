"""DL-10: a row past a limit of a function fails the query with 54000.

On a healthy cluster, one of 6,000 stays has 200 nights, over the limit of 100 series rows per input row.
The plan broadcasts the 2 distinct arguments of the series. With --control, that stay has 100 nights.

Expected: an exact answer, or 54000, whose message names the limit.
With the bug, the error is dropped, and the answer is an estimate from 1 of 64 partitions.
"""

import collections

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

MAX_NIGHT_COUNT = 100 if IS_CONTROL else 200

with start_cluster(2, 64) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE stays (id integer PRIMARY KEY, night_count integer) DISTRIBUTED BY (id)")
    connection.execute(
        f"INSERT INTO stays SELECT i, CASE i WHEN 31 THEN {MAX_NIGHT_COUNT} ELSE 2 END FROM generate_series(1, 6000) i"
    )
    outcomes = collections.Counter()
    for _ in range(10):
        try:
            row = fetch_records(connection, "SELECT count(*) FROM stays, generate_series(1, night_count) night")[0]
            outcomes[f"{row['_answer']} from {row['_partitions_included']} partitions"] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate] += 1
report_result(set(outcomes) <= {"54000", "exact from 64 partitions"}, dict(outcomes))
