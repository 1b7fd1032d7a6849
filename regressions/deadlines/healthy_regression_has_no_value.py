"""WAVE-3: on a healthy, idle cluster, the default answer mode gives NULL for a query that the mode exact answers early.

Promise: README.md says that an answer is an estimate when partitions are slow or down or the cluster
is overloaded, and docs/internals/dispatch.md that a query that is exact in time computes no estimate.
Trigger: a price elasticity, which regresses the weekly units of 3,000 products on their mean prices,
over 3 million lines. It runs in the mode best_effort, after a warm-up. To be independent of the
machine, the deadline is four times the time that the mode exact needs, and at least 1.1 s.
Expected: most answers have a value. --control runs the query in the mode exact.
"""

import random
import statistics
import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

RUN_COUNT = 5
DEADLINE_FACTOR = 4
# Deadlines of up to 1 s get a smaller first wave.
MIN_DEADLINE_SECONDS = 1.1
QUERY = """WITH weeks AS (SELECT product_id, week, sum(quantity) AS units, avg(price) AS price FROM sales GROUP BY 1, 2),
  slopes AS (SELECT regr_slope(ln(units), ln(price)) AS slope FROM weeks GROUP BY product_id)
  SELECT avg(slope) AS elasticity FROM slopes"""


def run_query(connection):
    """Returns the seconds, the elasticity or None, and the label or SQLSTATE."""
    start_time = time.monotonic()
    try:
        record = fetch_records(connection, QUERY)[0]
        outcome = record["elasticity"], f"{record.get('_answer', 'exact')} {record.get('_percent_included', 100)}%"
    except psycopg.Error as error:
        outcome = None, error.sqlstate
    return round(time.monotonic() - start_time, 2), *outcome


with start_cluster(8, 4000, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    connection.execute("""CREATE TABLE sales (customer_id integer, product_id integer, week integer,
      quantity integer, price numeric(8,2)) DISTRIBUTED BY (customer_id)""")
    draw_number = random.Random(1).random
    with connection.cursor().copy("COPY sales FROM STDIN") as copy:
        for _ in range(30):
            copy.write(
                "".join(
                    f"{int(draw_number() ** 2 * 80_000)}\t{int(draw_number() * 3000)}\t{int(draw_number() * 13)}\t"
                    f"{1 + int(draw_number() * 7)}\t{3 + draw_number() * 10:.2f}\n"
                    for _ in range(100_000)
                )
            )
    cluster.run_command("wait")
    connection.execute("SET cohash.deadline = '60s'")
    for answer_mode in ["exact", "best_effort"] * 3:
        connection.execute(f"SET cohash.answer_mode = {answer_mode}")
        run_query(connection)
    connection.execute("SET cohash.answer_mode = exact")
    exact_runs = [run_query(connection) for _ in range(RUN_COUNT)]
    exact_seconds = statistics.median(seconds for seconds, _, _ in exact_runs)
    if any(value is None for _, value, _ in exact_runs):
        report_inconclusive(f"the mode exact did not answer within 60 s: {exact_runs}")
    deadline_milliseconds = round(1000 * max(MIN_DEADLINE_SECONDS, DEADLINE_FACTOR * exact_seconds))
    connection.execute(f"SET cohash.deadline = '{deadline_milliseconds}ms'")
    if not IS_CONTROL:
        connection.execute("RESET cohash.answer_mode")
    runs = [run_query(connection) for _ in range(RUN_COUNT)]
report_result(
    2 * sum(value is not None for _, value, _ in runs) > RUN_COUNT,
    f"expected {exact_runs[0][1]}, which the mode exact returns in {exact_seconds} s; "
    f"observed (seconds, value, label) under a deadline of {deadline_milliseconds} ms: {runs}",
)
