"""P2, INT-4 (docs/accuracy.md, "When an interval is wide"; docs/internals/estimation.md, "Partitions that were cut
off"): a partition that is `late while running` may be slow because it holds the most matching rows, and intervals allow for that.

Trigger: a query counts the pairs of a customer's purchases in one category whose prices differ by over 10%. One customer
has 25,000 such purchases, under 20 times the largest customer of the median partition. Its bucket outlasts the deadline and
is abandoned. In about half of the answers, other buckets of its partition are counted. The partition has buckets because another table has
1.1 million rows there, as every partition of a large warehouse has.

With --control that other table stays empty, so that the partition has no buckets and is cut off as a whole.
"""

import collections
import math
import random

import psycopg

from harness import IS_CONTROL, copy_rows, fetch_records, report_inconclusive, report_result, start_cluster
from interval_checks import SEED, contains_value, open_session

DRAW_COUNT = 40
# With a true coverage of 93%, over a quarter of 35 or more independent answers miss with a probability under 1e-3.
MIN_ANSWER_COUNT = 35
MIN_COVERAGE = 0.75
SQL = (
    "SELECT count(*) AS value FROM sales a JOIN sales b ON a.customer_id = b.customer_id"
    " AND abs(ln(a.price::float8 / b.price)) > 0.1 WHERE a.category = 0 AND b.category = 0"
)


def count_pairs(rows):
    histograms = collections.defaultdict(collections.Counter)
    for customer_id, category, price in rows:
        if category == 0:
            histograms[customer_id][price] += 1
    return sum(
        first_count * second_count
        for histogram in histograms.values()
        for first_price, first_count in histogram.items()
        for second_price, second_count in histogram.items()
        if abs(math.log(first_price / second_price)) > 0.1
    )


generator = random.Random(SEED)
sales = [
    (generator.randrange(1000, 21000), generator.randrange(10), generator.randrange(100, 200)) for _ in range(100000)
]
sales += [
    (customer_id, generator.randrange(10), generator.randrange(100, 200))
    for customer_id in range(-1200, 0)
    for _ in range(1500)
]
sales += [(0, 0, generator.randrange(100, 200)) for _ in range(25000)]
expected = count_pairs(sales)

with start_cluster(3, 400) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (customer_id bigint, category integer, price integer) DISTRIBUTED BY (customer_id)"
    )
    connection.execute("CREATE TABLE page_views (customer_id bigint, page_id integer) DISTRIBUTED BY (customer_id)")
    copy_rows(connection, "sales", sales)
    if not IS_CONTROL:
        copy_rows(connection, "page_views", ((0, page_id) for page_id in range(1100000)))
    for _ in range(5):
        connection.execute(SQL.replace("category = 0", "category = 2"))
    notices = []
    connection.add_notice_handler(lambda diagnostic: notices.append(diagnostic.message_primary))
    connection.execute("SET cohash.deadline = '2s'")
    answers = []
    for _ in range(DRAW_COUNT):
        try:
            row = fetch_records(connection, SQL)[0]
        except psycopg.Error:
            continue
        if row["_answer"] == "approximate":
            answers.append((row, notices[-1]))

if len(answers) < MIN_ANSWER_COUNT:
    report_inconclusive(f"only {len(answers)} of {DRAW_COUNT} answers were approximate")
misses = [answer for answer in answers if not contains_value(answer[0], "value", expected)]
row, notice = (misses or answers)[-1]
report_result(
    len(misses) <= (1 - MIN_COVERAGE) * len(answers),
    f"expected: at least 93% of the intervals contain {expected}\n"
    f"observed: {len(answers) - len(misses)} of {len(answers)} do; for example {row['value']}"
    f" [{row['value_low']}, {row['value_high']}] {row['_status']}, with the notice: {notice}",
)
