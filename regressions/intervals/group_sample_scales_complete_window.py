"""ANS-14, INT-12 (docs/answers.md, "Too many groups for the deadline"; docs/internals/estimation.md, "Which values have an
estimate"): a group that a sample of the groups lists has its usual estimate, and no shown estimate is biased.

Trigger: two of three nodes are killed, and a query lists the running revenue of 2,000 products on each of 365 days, under a
deadline that is too short for all groups. The hash sample then keeps every day of a few products, but the window still
counts each of those days as many times as the sample's divisor.

With --control the deadline is long enough for all groups. The nodes are still killed.
"""

import collections
import itertools
import random
import statistics
import time

import psycopg

from harness import IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster
from interval_checks import SEED, open_session

PRODUCT_COUNT = 2000
DAY_COUNT = 365
DEADLINES_MILLISECONDS = [60000] if IS_CONTROL else [3000, 2000, 1500, 1000, 800, 600, 500, 400, 300] * 2
MAX_RATIO = 3
SQL = (
    "SELECT product_id, day, sum(sum(amount)) OVER (PARTITION BY product_id ORDER BY day) AS value"
    " FROM sales GROUP BY product_id, day"
)

generator = random.Random(SEED)
sales = [
    (
        generator.randrange(1000000),
        generator.randrange(PRODUCT_COUNT),
        generator.randrange(DAY_COUNT),
        generator.randrange(10, 20),
    )
    for _ in range(3000000)
]
daily_totals = collections.defaultdict(lambda: [0] * DAY_COUNT)
for _, product_id, day, amount in sales:
    daily_totals[product_id][day] += amount
running_totals = {product_id: list(itertools.accumulate(totals)) for product_id, totals in daily_totals.items()}

with start_cluster(3, 12) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (customer_id bigint, product_id integer, day integer, amount integer) DISTRIBUTED BY (customer_id)"
    )
    copy_rows(connection, "sales", sales)
    connection.execute(f"SELECT max(value) FROM ({SQL}) AS totals")
    for node in cluster.list_processes("node")[:2]:
        cluster.kill_process(node)
    time.sleep(2)
    notices = []
    connection.add_notice_handler(lambda diagnostic: notices.append(diagnostic.message_primary))
    answers = []
    for deadline in DEADLINES_MILLISECONDS:
        connection.execute(f"SET cohash.deadline = '{deadline}ms'")
        try:
            cursor = connection.execute(SQL)
        except psycopg.Error:
            continue
        if IS_CONTROL or cursor.rowcount < PRODUCT_COUNT * DAY_COUNT / 10:
            answers.append((deadline, notices[-1], cursor.fetchall()))

if not answers:
    report_inconclusive("no answer came from a sample of the groups")
observations = []
for deadline, notice, rows in answers:
    # The later days have hundreds of contributing customers. The columns are the keys, the value, its bounds, _answer and _status.
    shown_rows = [row for row in rows if row[2] is not None and row[1] >= DAY_COUNT // 2]
    if shown_rows:
        ratio = statistics.mean(float(row[2]) / running_totals[row[0]][row[1]] for row in shown_rows)
        product_id, day, value, low, high, _, status = shown_rows[-1][:7]
        observations.append(
            (
                ratio,
                f"under {deadline} ms, {len(shown_rows)} values are on average {ratio:.2f} times the truth, such as"
                f" {value} [{low}, {high}] {status} for a true {running_totals[product_id][day]}; {notice}",
            )
        )
wrong_count = sum(ratio > MAX_RATIO for ratio, _ in observations)
report_result(
    wrong_count == 0,
    "expected: running totals that are near the truth, or NULL beside their bounds\n"
    f"observed: {wrong_count} of {len(answers)} answers are over {MAX_RATIO} times too high; "
    + (max(observations)[1] if observations else "no value is shown"),
)
