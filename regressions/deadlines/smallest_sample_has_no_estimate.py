"""P3, INT-3: an answer from 1% of the partitions or more has an estimate, also for a percentile.

100 connections each ask for a median at the same moment, so that the coordinator answers from its smallest sample.
--control sends them one at a time, on a sample of as many partitions.

Expected: each approximate answer has a median. With the bug, it is a `possibly_missing` row of NULLs without bounds.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

CLIENT_COUNT = 100
QUERY = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) AS value FROM lines"


def fetch_answer(connection):
    """Returns no rows for a refused query."""
    try:
        return fetch_records(connection, QUERY)
    except psycopg.errors.InsufficientResources:
        return []


with start_cluster(2, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE lines (line_id bigint PRIMARY KEY, amount integer)")
    connection.execute("INSERT INTO lines SELECT i, i * 31 % 997 FROM generate_series(1, 50000) i")
    for _ in range(20):
        fetch_answer(connection)
    options = f"-c cohash.sample_percent={1.25 if IS_CONTROL else 100}"
    connections = [cluster.open_connection(options=options) for _ in range(CLIENT_COUNT)]
    with ThreadPoolExecutor(1 if IS_CONTROL else CLIENT_COUNT) as executor:
        answers = list(executor.map(fetch_answer, connections))
rows = [row for answer in answers for row in answer if row["_answer"] == "approximate"]
if not rows:
    report_inconclusive("no answer was approximate")
empty_rows = [row for row in rows if row["value"] is None]
report_result(
    not empty_rows, f"{len(empty_rows)} of {len(rows)} approximate answers have no estimate: {empty_rows[:1]}"
)
