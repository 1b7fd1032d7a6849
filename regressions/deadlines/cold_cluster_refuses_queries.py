"""P3: a cluster refuses queries in the first seconds after `cluster start` has returned.

Promise (README.md, promise 3): a query meets its deadline if at least 1% of the partitions respond. `cohash cluster start`
"returns when queries work". README.md lists this case under Known issues.

Trigger: a cluster of the default size (8 nodes, 3 coordinators, 4,000 partitions) with a million lines is stopped and started.
It then gets 6 joins a second for 10 s. All processes share the cores; run it on 6.

Expected: every query gets an exact or approximate answer within 3.25 s.
--control first sends queries one at a time for 40 s, so that the processes have compiled their code.
"""

import collections
import concurrent.futures
import itertools
import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

MAX_RESPONSE_SECONDS = 3.25
QUERIES_PER_SECOND = 6
QUERY_COUNT = 60
WARM_UP_SECONDS = 40
LINES = "lines JOIN orders USING (order_id) JOIN customers USING (customer_id) JOIN products USING (product_id)"
QUERIES = (
    f"SELECT segment, category, sum(quantity * price) FROM {LINES} WHERE week >= {{}} GROUP BY 1, 2",
    f"SELECT week, avg(price), count(DISTINCT customer_id) FROM {LINES} WHERE week >= {{}} GROUP BY 1",
    f"SELECT product_id, sum(price - cost) FROM {LINES} WHERE week >= {{}} GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
    f"SELECT category, sum(price - cost) / sum(price) FROM {LINES} WHERE week >= {{}} GROUP BY 1 HAVING count(*) > 100",
)
SETUP = """
CREATE TABLE products (product_id int PRIMARY KEY, category int, cost numeric(8,2)) DISTRIBUTED REPLICATED;
CREATE TABLE customers (customer_id int PRIMARY KEY, segment int) DISTRIBUTED BY (customer_id);
CREATE TABLE orders (order_id int PRIMARY KEY, customer_id int REFERENCES customers, week int)
  COLOCATE WITH customers (customer_id);
CREATE TABLE lines (order_id int REFERENCES orders, product_id int REFERENCES products, quantity int, price numeric(8,2))
  COLOCATE WITH orders (order_id);
INSERT INTO products SELECT i, i % 20, 1 + i % 7 FROM generate_series(0, 1999) i;
INSERT INTO customers SELECT i, i % 5 FROM generate_series(0, 49999) i;
INSERT INTO orders SELECT i, i % 50000, i % 53
  FROM (SELECT a * 1000 + b AS i FROM generate_series(0, 249) a, generate_series(0, 999) b) s;
INSERT INTO lines SELECT i % 250000, i % 1999, 1 + i % 9, 10 + i % 97
  FROM (SELECT a * 1000 + b AS i FROM generate_series(0, 999) a, generate_series(0, 999) b) s
"""


def run_query(connection, query_index):
    """Returns the label, "late" or the SQLSTATE."""
    start_time = time.monotonic()
    try:
        label = fetch_records(connection, QUERIES[query_index % len(QUERIES)].format(query_index % 11))[0]["_answer"]
    except psycopg.Error as error:
        print(f"query {query_index}: {error.sqlstate} {str(error).splitlines()[0]}")
        return str(error.sqlstate)
    return label if time.monotonic() - start_time < MAX_RESPONSE_SECONDS else "late"


with start_cluster(8, 4000, 3, "--max-heap", 1024) as cluster:
    with cluster.open_connection() as connection:
        for statement in SETUP.split(";"):
            connection.execute(statement)
    cluster.run_command("wait")
    cluster.run_command("stop")
    cluster.run_command("start", "--max-heap", 1024)
    connections = [cluster.open_connection(index % 3, connect_timeout=60) for index in range(QUERY_COUNT)]
    warm_up_end_time = time.monotonic() + (WARM_UP_SECONDS if IS_CONTROL else 0)
    for query_index in itertools.takewhile(lambda _: time.monotonic() < warm_up_end_time, itertools.count()):
        run_query(connections[query_index % 3], query_index)
    with concurrent.futures.ThreadPoolExecutor(QUERY_COUNT) as executor:
        futures = []
        for query_index, connection in enumerate(connections):
            futures.append(executor.submit(run_query, connection, query_index))
            time.sleep(1 / QUERIES_PER_SECOND)
    outcome_counts = collections.Counter(future.result() for future in futures)
report_result(
    set(outcome_counts) <= {"exact", "approximate"},
    f"expected: {QUERY_COUNT} answers within {MAX_RESPONSE_SECONDS} s; observed: {dict(outcome_counts)}",
)
