"""docs/security.md, "Limits of a role": one role cannot lock the others out. docs/internals/dispatch.md:
roles get equal shares of each node.

An analyst, who may write only in a schema of their own, runs one CREATE TABLE AS with a careless join.
A loader then runs an INSERT ... SELECT of 200,000 rows between unrelated tables, which alone takes
about a second. Expected: it commits within 40 s. The bug: the analyst's statement occupies every writer
thread of every node for a whole partition at a time, so the INSERT makes no progress until that
statement is canceled. --control runs the analyst's join as a SELECT, which the node's scheduler preempts.
"""

import concurrent.futures
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

WRITE_TIMEOUT_SECONDS = 40
SLOW_JOIN = "SELECT l.line_id, p.product_id FROM lines l JOIN products p ON p.name LIKE '%' || l.amount || '%'"
SLOW_STATEMENT = SLOW_JOIN if IS_CONTROL else f"CREATE TABLE sandbox.matches AS {SLOW_JOIN}"
INSERT = (
    "INSERT INTO archive SELECT line_id, amount FROM lines WHERE line_id BETWEEN {0} * 200000 AND {0} * 200000 + 199999"
)


def run_statement(connection, sql):
    start_time = time.monotonic()
    try:
        connection.execute(sql)
        outcome = "ok"
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {str(error).splitlines()[0]}"
    return outcome, round(time.monotonic() - start_time, 2)


with start_cluster(2, 16, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as admin:
    admin.execute(
        "CREATE TABLE lines (line_id int PRIMARY KEY, amount int) DISTRIBUTED BY (line_id);"
        "CREATE TABLE archive (line_id int PRIMARY KEY, amount int) DISTRIBUTED BY (line_id);"
        "CREATE TABLE products (product_id int PRIMARY KEY, name text) DISTRIBUTED REPLICATED"
    )
    admin.execute(
        "INSERT INTO lines SELECT a * 1000 + b, a * 7919 + b FROM generate_series(1, 1000) a, generate_series(0, 999) b"
    )
    admin.execute("INSERT INTO products SELECT i, 'product ' || i FROM generate_series(1, 100000) i")
    admin.execute("CREATE ROLE maria PASSWORD 'secret'; CREATE ROLE feed PASSWORD 'secret' ACCESS loader")
    admin.execute("CREATE SCHEMA sandbox AUTHORIZATION maria")
    analyst = cluster.open_connection(user="maria", password="secret")
    analyst.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10min'")
    feed = cluster.open_connection(user="feed", password="secret")
    print("alone:", run_statement(feed, INSERT.format(0)))
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        slow_statement = executor.submit(run_statement, analyst, SLOW_STATEMENT)
        time.sleep(3)
        pending_insert = executor.submit(run_statement, feed, INSERT.format(1))
        is_in_time = bool(concurrent.futures.wait([pending_insert], WRITE_TIMEOUT_SECONDS).done)
        print(
            "rows computed by the running statements:",
            admin.execute("SELECT user_name, row_count FROM cohash.queries WHERE state = 'running'").fetchall(),
        )
        has_ended_early = slow_statement.done()
        analyst.cancel()
        insert = pending_insert.result()
if has_ended_early:
    report_inconclusive(f"the slow statement ended early: {slow_statement.result()}")
report_result(
    is_in_time and insert[0] == "ok",
    f"expected the INSERT to commit within {WRITE_TIMEOUT_SECONDS} s; observed "
    + (str(insert) if is_in_time else f"that it waited until the analyst's statement was canceled: {insert}"),
)
