"""README: when all partitions respond in time, the answer is exact. A burst that fits its deadline is not shed.

60 connections each send one light query at the same moment, to a healthy cluster of 8 partitions, of which admission
samples none. Each burst is sent in `exact` mode first, to measure it. --control uses 20 connections.

Expected: if the exact burst ends within half of the deadline, 90% of the `best_effort` answers are exact too.
With the bug, the queries are shed, and are answered from 1 partition.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

DEADLINE_SECONDS = 3
CLIENT_COUNT = 20 if IS_CONTROL else 60
QUERY = "SELECT count(DISTINCT product_id) FROM lines WHERE amount > {}"


def run_burst(executor, connections, answer_mode):
    """Returns the first row of each answer, and the duration in seconds."""
    for connection in connections:
        connection.execute(f"SET cohash.answer_mode = {answer_mode}")
    start_time = time.monotonic()
    queries = [QUERY.format(index) for index in range(CLIENT_COUNT)]
    rows = [answer[0] for answer in executor.map(fetch_records, connections, queries)]
    return rows, time.monotonic() - start_time


partition_counts = collections.Counter()
with start_cluster(2, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE lines (line_id bigint PRIMARY KEY, product_id integer, amount integer)")
    connection.execute("INSERT INTO lines SELECT i, i % 2000, i * 31 % 997 FROM generate_series(1, 50000) i")
    for index in range(200):
        connection.execute(QUERY.format(index))
    connections = [cluster.open_connection(prepare_threshold=None) for _ in range(CLIENT_COUNT)]
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        for _ in range(6):
            _, exact_seconds = run_burst(executor, connections, "exact")
            time.sleep(1)
            rows, seconds = run_burst(executor, connections, "best_effort")
            exact_count = sum(row["_answer"] == "exact" for row in rows)
            print(f"exact mode: {exact_seconds:.2f} s; best_effort: {seconds:.2f} s, {exact_count} exact answers")
            if exact_seconds < DEADLINE_SECONDS / 2:
                partition_counts.update(row["_partitions_included"] for row in rows)
            time.sleep(1)
if not partition_counts:
    report_inconclusive("no exact burst ended within half of the deadline")
report_result(
    partition_counts[8] >= 0.9 * partition_counts.total(), f"answers by included partitions: {dict(partition_counts)}"
)
