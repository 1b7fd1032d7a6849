"""docs/internals/dispatch.md, "Memory", and CHANGELOG.md: when a process's memory is full, a request waits
and the largest query fails; one role's many queries do not fail another role's single query.

In four sessions, one analyst repeats a grouping whose join condition was forgotten, with default settings.
Another role repeats a top-10 report in `exact` mode, one at a time; alone it takes about 0.1 s, and its plan
has an exchange. Expected: the report never fails for memory. The bug: an exchange neither waits for memory
nor revokes any, so the report gets 54000 at once, while the analyst's queries keep the pool.
--control makes the analyst count the same cross join, which takes the same cores but no memory.
"""

import collections
import concurrent.futures
import re
import threading
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

MAX_LOAD_SECONDS = 60
MAX_FAILURE_COUNT = 3
CARELESS_SESSION_COUNT = 4
CARELESS_QUERY = (
    "SELECT count(*) FROM lines l, products p WHERE (l.amount + p.product_id) % 1000 = 7"
    if IS_CONTROL
    else "SELECT count(*) FROM (SELECT l.amount, p.name, count(*) FROM lines l, products p GROUP BY 1, 2) s"
)
REPORT = "SELECT product_id, sum(amount) FROM lines GROUP BY 1 ORDER BY 2 DESC LIMIT 10"


def run_query(connection, sql):
    try:
        connection.execute(sql)
        return "answered"
    except psycopg.Error as error:
        return f"{error.sqlstate} " + re.sub(r"\d+", "N", str(error).splitlines()[0])


def count_memory_failures(outcomes):
    return sum(count for outcome, count in outcomes.items() if outcome.startswith("54000"))


def repeat_query(connection, sql, stop_event):
    while not stop_event.wait(0.05) and not connection.closed:
        run_query(connection, sql)


with start_cluster(4, 64, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as admin:
    admin.execute(
        "CREATE TABLE lines (line_id bigint PRIMARY KEY, product_id int, amount int) DISTRIBUTED BY (line_id);"
        "CREATE TABLE products (product_id int PRIMARY KEY, name text) DISTRIBUTED REPLICATED"
    )
    admin.execute(
        "INSERT INTO lines SELECT i, i % 30011, 100 + i * 7919 % 99991 FROM"
        " (SELECT a * 1000::bigint + b AS i FROM generate_series(1, 2000) a, generate_series(0, 999) b) s"
    )
    admin.execute("INSERT INTO products SELECT i, 'p' || i FROM generate_series(0, 30010) i")
    admin.execute("CREATE ROLE maria PASSWORD 'secret' IN ROLE analysts; CREATE ROLE finance PASSWORD 'secret'")
    finance = cluster.open_connection(user="finance", password="secret")
    finance.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    outcomes_alone = {run_query(finance, REPORT) for _ in range(20)}
    if outcomes_alone != {"answered"}:
        report_inconclusive(f"the report failed on the idle cluster: {outcomes_alone}")
    analysts = [cluster.open_connection(user="maria", password="secret") for _ in range(CARELESS_SESSION_COUNT)]
    end_time, stop_event, outcomes = time.monotonic() + MAX_LOAD_SECONDS, threading.Event(), collections.Counter()
    with concurrent.futures.ThreadPoolExecutor(CARELESS_SESSION_COUNT) as executor:
        for analyst in analysts:
            executor.submit(repeat_query, analyst, CARELESS_QUERY, stop_event)
        while time.monotonic() < end_time and count_memory_failures(outcomes) < MAX_FAILURE_COUNT:
            outcomes[run_query(finance, REPORT)] += 1
            time.sleep(0.02)
        stop_event.set()
memory_failure_count = count_memory_failures(outcomes)
report_result(
    memory_failure_count == 0,
    f"expected no 54000 for the other role; {memory_failure_count} of {outcomes.total()} reports got it: {dict(outcomes)}",
)
