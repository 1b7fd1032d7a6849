"""INT-12 (docs/joins.md: "Sums and counts are scaled for both"): a shown estimate is not biased.

Trigger: two nodes pause while a broadcast is gathered, and resume before the join's round ends. The two rows
of each pair belong to one customer, so the pair gets the weight 1, on the assumption that both rounds lack
the same partitions. The join's round is complete, so nothing scales the total. The script lengthens the pause
in steps that are shorter than a round, until it outlasts the query. The sampling error is about 2%.

With --control the nodes stay paused for the whole query.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, copy_rows, fetch_records, pause_processes, report_inconclusive, report_result, start_cluster
from interval_checks import SEED, fetch_exact, is_close_or_only_bounded, open_session

PAUSE_STEP_SECONDS = 0.3
SQL = "SELECT sum(amount) AS value FROM refunds JOIN orders USING (order_id)"

generator = random.Random(SEED)
orders = [(100_000 + index, generator.randrange(5000)) for index in range(10000)]

with start_cluster(4, 40) as cluster, open_session(cluster) as connection, ThreadPoolExecutor(1) as executor:
    connection.execute("""
        CREATE TABLE orders (order_id bigint, customer_id bigint) DISTRIBUTED BY (customer_id);
        CREATE TABLE refunds (order_id bigint, customer_id bigint, amount integer) DISTRIBUTED BY (customer_id)""")
    copy_rows(connection, "orders", orders)
    copy_rows(connection, "refunds", ((*order, generator.randrange(10, 20)) for order in orders[:5000]))
    expected = fetch_exact(connection, SQL)[0]["value"]
    connection.execute("SET cohash.deadline = '8s'")
    nodes = cluster.list_processes("node")[:2]
    rows = []
    for step in range(1, 20):
        with pause_processes(nodes):
            future = executor.submit(fetch_records, connection, SQL)
            has_ended = bool(wait([future], None if IS_CONTROL else step * PAUSE_STEP_SECONDS).done)
        rows += [row for row in future.result() if row["_answer"] == "approximate"]
        if has_ended or not all(is_close_or_only_bounded(row, expected) for row in rows):
            break
        time.sleep(2)

if not rows:
    report_inconclusive("no answer was approximate")
report_result(
    all(is_close_or_only_bounded(row, expected) for row in rows),
    f"expected: values within 20% of {expected}, or only bounds\nobserved: "
    + "; ".join(
        f"{row['value']} [{row['value_low']}, {row['value_high']}] {row['_status']} with {row['_percent_included']}%"
        for row in rows
    ),
)
