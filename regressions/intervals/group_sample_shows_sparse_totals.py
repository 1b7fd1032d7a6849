"""INT-8, INT-12 (docs/accuracy.md, "Values that have only bounds"; docs/internals/estimation.md, "Which values have an
estimate"): a total to which very few seen rows contribute has only bounds, because a group that is listed only when one
of its rows is sampled is overestimated.

Trigger: a query adds up the revenue per product and day to a revenue per product, under a deadline that is too short for all
groups. The hash sample keeps less than one day of each product, and the products that have one are shown with that day's revenue
times the sample's divisor. No node fails.

With --control the deadline is long enough for all groups.
"""

import collections
import random
import statistics
import time

import psycopg

from harness import IS_CONTROL, copy_rows, fetch_records, report_inconclusive, report_result, start_cluster
from interval_checks import SEED, open_session

PRODUCT_COUNT = 10000
DAY_COUNT = 365
DRAW_COUNT = 25
MIN_SHOWN_COUNT = 30
MAX_RATIO = 1.5
SQL = (
    "SELECT product_id, sum(revenue) AS value, count(*) AS day_count FROM"
    " (SELECT product_id, day, sum(amount) AS revenue FROM sales GROUP BY product_id, day) AS totals GROUP BY product_id"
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
true_totals = collections.Counter()
for _, product_id, _, amount in sales:
    true_totals[product_id] += amount

with start_cluster(3, 12) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (customer_id bigint, product_id integer, day integer, amount integer) DISTRIBUTED BY (customer_id)"
    )
    copy_rows(connection, "sales", sales)
    for _ in range(3):
        start_time = time.monotonic()
        connection.execute(SQL)
        exact_milliseconds = 1000 * (time.monotonic() - start_time)
    notices = []
    connection.add_notice_handler(lambda diagnostic: notices.append(diagnostic.message_primary))
    answers = []
    deadline = 60000 if IS_CONTROL else int(exact_milliseconds)
    for _ in range(1 if IS_CONTROL else DRAW_COUNT):
        connection.execute(f"SET cohash.deadline = '{deadline}ms'")
        try:
            rows = fetch_records(connection, SQL)
        except psycopg.Error:
            rows = []
        has_all_groups = len(rows) > PRODUCT_COUNT / 2
        if rows and (IS_CONTROL or not has_all_groups):
            answers.append((deadline, notices[-1], rows))
        # The deadline converges to the range in which the partitions respond, but their groups cannot be merged.
        deadline = int(deadline * (0.75 if has_all_groups else 1.1))

if not answers:
    report_inconclusive("no answer came from a sample of the groups")
observations = []
for deadline, notice, rows in answers:
    shown_rows = [row for row in rows if row["value"] is not None]
    if len(shown_rows) >= MIN_SHOWN_COUNT:
        ratios = [float(row["value"]) / true_totals[row["product_id"]] for row in shown_rows]
        row = shown_rows[0]
        observations.append(
            (
                row["_status"] == "present",
                statistics.mean(ratios),
                f"under {deadline} ms, {len(ratios)} totals are on average {statistics.mean(ratios):.2f}"
                f" times the truth and at least {min(ratios):.2f} times, such as {row['value']} on {row['day_count']} days,"
                f" {row['_status']}, for a true {true_totals[row['product_id']]}; {notice}",
            )
        )
wrong_count = sum(ratio > MAX_RATIO for _, ratio, _ in observations)
report_result(
    wrong_count == 0,
    "expected: totals that are on average within 10% of the truth, or NULL beside their bounds\n"
    f"observed: {wrong_count} of {len(answers)} answers are over {MAX_RATIO} times too high; "
    + (max(observations)[2] if observations else "no value is shown"),
)
