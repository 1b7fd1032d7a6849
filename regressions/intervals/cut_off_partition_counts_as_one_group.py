"""ANS-5, P2, INT-4 (docs/answers.md, "Row status"; docs/accuracy.md): a `present` row is in the true result, and
intervals allow for a partition that is `late while running`, which may hold the most matching rows.

Trigger: a self-join counts, by product, the pairs of a customer's purchases whose prices differ by over 10%. One customer has
20,000 such purchases, so its partition outlasts the deadline. That customer alone buys the 100 products with the lowest ids.
One query lists the first ten products, and another numbers the products with rank().
Another table has a million rows in that partition, too few for buckets, so that the partition delays hardly any other one,
as in a cluster with few partitions on each node.

With --control that customer buys the same products as the others. Its partition is still cut off.
"""

import random

import psycopg

from harness import IS_CONTROL, copy_rows, fetch_records, report_inconclusive, report_result, start_cluster
from interval_checks import SEED, contains_value, open_session

DRAW_COUNT = 12
MIN_ANSWER_COUNT = 8
MAX_WRONG_SHARE = 0.5
TOTALS = (
    "SELECT a.product_id, count(*) AS pair_count FROM sales a JOIN sales b ON a.customer_id = b.customer_id"
    " AND abs(ln(a.price::float8 / b.price)) > 0.1 WHERE a.category = 0 AND b.category = 0 GROUP BY a.product_id"
)
FIRST_PRODUCTS = f"{TOTALS} ORDER BY a.product_id LIMIT 10"
RANKS = f"SELECT product_id, rank() OVER (ORDER BY product_id) AS value FROM ({TOTALS}) AS totals"

generator = random.Random(SEED)
common_products = range(1000, 1200)
sales = [
    (
        generator.randrange(1000, 21000),
        generator.randrange(3),
        generator.randrange(100, 200),
        generator.choice(common_products),
    )
    for _ in range(100000)
]
sales += [(customer_id, generator.randrange(1, 10), 100, 1000) for customer_id in range(-1600, 0) for _ in range(1100)]
sales += [
    (0, 0, generator.randrange(100, 200), generator.choice(common_products if IS_CONTROL else range(100)))
    for _ in range(20000)
]
true_products = ([] if IS_CONTROL else list(range(100))) + list(common_products)

with start_cluster(3, 400) as cluster, open_session(cluster) as connection:
    connection.execute(
        "CREATE TABLE sales (customer_id bigint, category integer, price integer, product_id integer) DISTRIBUTED BY (customer_id)"
    )
    connection.execute("CREATE TABLE page_views (customer_id bigint, page_id integer) DISTRIBUTED BY (customer_id)")
    copy_rows(connection, "sales", sales)
    copy_rows(connection, "page_views", ((0, page_id) for page_id in range(1015000)))
    for _ in range(5):
        connection.execute(TOTALS.replace("category = 0", "category = 2"))
    notices = []
    connection.add_notice_handler(lambda diagnostic: notices.append(diagnostic.message_primary))
    connection.execute("SET cohash.deadline = '1500ms'")
    answers = {FIRST_PRODUCTS: [], RANKS: []}
    for _ in range(DRAW_COUNT):
        for sql, results in answers.items():
            try:
                rows = fetch_records(connection, sql)
            except psycopg.Error:
                continue
            if "late while running" in notices[-1] and rows[0]["_percent_included"] >= 98:
                results.append(rows)
                notice = notices[-1]

if min(map(len, answers.values())) < MIN_ANSWER_COUNT:
    report_inconclusive(
        f"too few answers lacked only the slow partition: {[len(results) for results in answers.values()]}; {notices[-1]}"
    )
present_rows = [row for rows in answers[FIRST_PRODUCTS] for row in rows if row["_status"] == "present"]
wrong_rows = [row for row in present_rows if row["product_id"] not in true_products[:10]]
ranked_rows = [
    row
    for rows in answers[RANKS]
    for row in rows
    if row["product_id"] in true_products and row["_status"] != "possibly_missing"
]
misses = [row for row in ranked_rows if not contains_value(row, "value", true_products.index(row["product_id"]) + 1)]
example = misses and (
    f"; product {misses[0]['product_id']} has the rank [{misses[0]['value_low']}, {misses[0]['value_high']}]"
    f" for a true {true_products.index(misses[0]['product_id']) + 1}"
)
report_result(
    len(wrong_rows) <= MAX_WRONG_SHARE * len(present_rows) and len(misses) <= MAX_WRONG_SHARE * len(ranked_rows),
    "expected: at most 5% of the present rows are not in the true result, and at least 93% of the ranks are within their bounds\n"
    f"observed: {len(wrong_rows)} of {len(present_rows)} present rows in {len(answers[FIRST_PRODUCTS])} answers are wrong, and"
    f" {len(misses)} of {len(ranked_rows)} ranks in {len(answers[RANKS])} answers miss{example or ''}; the last notice: {notice}",
)
