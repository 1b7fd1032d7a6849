"""P2, INT-1, INT-4 (docs/accuracy.md; docs/internals/estimation.md, "How each construct is bounded"): intervals contain the
true value at least 93% of the time, and allow for large missing orders of split keys and for outlying values.

Trigger: a split key has 200,000 orders, of which one is 7% of its revenue. A query adds up the revenue of its repeat orders
with row_number(), under a deadline at which the window reads a sample of 50,000 rows. Every partition responds. The load version
seeds that sample, so an INSERT into another table before each query makes the draws independent.

With --control that order is as small as the others.
"""

import random

import psycopg

from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster
from interval_checks import SEED, contains_value, open_session

ORDER_COUNT = 4000000
CUSTOMER_COUNT = 100000
SPLIT_INTERVAL = 20
LARGE_ORDER_ID = 2000000
DRAW_COUNT = 80
MIN_ANSWER_COUNT = 50
# With 50 or more independent draws and a true coverage of 93%, a result below this has a probability under 1e-6.
MIN_COVERAGE = 0.7
SQL = (
    "SELECT sum(amount) AS value FROM (SELECT amount, row_number() OVER (PARTITION BY customer_id ORDER BY order_id) AS position"
    " FROM orders WHERE customer_id = 0) AS numbered WHERE position > 1"
)

generator = random.Random(SEED)
amounts = generator.choices(range(10, 20), k=ORDER_COUNT)
if not IS_CONTROL:
    amounts[LARGE_ORDER_ID] = 220000
expected = sum(amounts[SPLIT_INTERVAL::SPLIT_INTERVAL])

with start_cluster(2, 16) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id)")
    connection.execute(
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint NOT NULL, amount integer NOT NULL)"
        " COLOCATE WITH customers (customer_id)"
    )
    connection.execute("CREATE TABLE events (event_id integer) DISTRIBUTED REPLICATED")
    connection.execute(f"INSERT INTO customers SELECT * FROM generate_series(0, {CUSTOMER_COUNT - 1})")
    with connection.cursor().copy("COPY orders FROM STDIN") as copy:
        copy.write(
            "".join(
                f"{order_id}\t{generator.randrange(1, CUSTOMER_COUNT) if order_id % SPLIT_INTERVAL else 0}\t{amount}\n"
                for order_id, amount in enumerate(amounts)
            )
        )
    if not connection.execute("SELECT * FROM cohash.split_keys").fetchall():
        report_inconclusive("customer 0 was not split")
    for _ in range(10):
        connection.execute(SQL)
    notices = []
    connection.add_notice_handler(lambda diagnostic: notices.append(diagnostic.message_primary))
    answers = []
    for draw_index in range(DRAW_COUNT):
        connection.execute("SET cohash.deadline = '30s'")
        connection.execute(f"INSERT INTO events VALUES ({draw_index})")
        connection.execute("SET cohash.deadline = '500ms'")
        try:
            row = fetch_records(connection, SQL)[0]
        except psycopg.Error:
            continue
        if row["_percent_included"] >= 90:
            answers.append((row, notices[-1]))

if len(answers) < MIN_ANSWER_COUNT:
    report_inconclusive(f"only {len(answers)} of {DRAW_COUNT} queries had every partition; {notices[-1]}")
misses = [(row, notice) for row, notice in answers if not contains_value(row, "value", expected)]
row, notice = (misses or answers)[-1]
report_result(
    len(answers) - len(misses) >= MIN_COVERAGE * len(answers),
    f"expected: at least 93% of the intervals contain {expected}\n"
    f"observed: {len(answers) - len(misses)} of {len(answers)} do; for example {row['value']}"
    f" [{row['value_low']}, {row['value_high']}] {row['_status']}, with the notice: {notice}",
)
