"""P3 (docs/guarantees.md): a query meets its deadline whenever 1% of the partitions respond.

Twelve analysts, each with a role of their own, start a long exact query. Another role then looks up
one key in `exact` mode under the default deadline, and a loader updates one row. All nodes are
healthy. Expected: the lookup is answered, and the UPDATE commits within 15 s, as both do beside
eleven such queries. The bug: both wait in the coordinator's queue. The lookup gets 53000 at its
deadline, and the UPDATE waits until one of the long queries ends, for up to an hour.
--control runs eleven long queries instead of twelve.
"""

import concurrent.futures
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

LONG_QUERY_COUNT = 11 if IS_CONTROL else 12
WRITE_TIMEOUT_SECONDS = 15
LONG_QUERY = "SELECT count(*) FROM lines l JOIN products p ON p.name LIKE '%' || l.amount || '%'"
LOOKUP = "SELECT total FROM counters WHERE id = 5"
UPDATE = "UPDATE counters SET total = total + 1 WHERE id = 6"


def run_statement(connection, sql):
    start_time = time.monotonic()
    try:
        connection.execute(sql)
        outcome = "ok"
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {str(error).splitlines()[0]}"
    return outcome, round(time.monotonic() - start_time, 2)


def open_session(cluster, role_name, deadline):
    connection = cluster.open_connection(user=role_name, password="secret")
    connection.execute(f"SET cohash.answer_mode = exact; SET cohash.deadline = '{deadline}'")
    return connection


with start_cluster(2, 16, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as admin:
    admin.execute(
        "CREATE TABLE lines (line_id int PRIMARY KEY, amount int) DISTRIBUTED BY (line_id);"
        "CREATE TABLE products (product_id int PRIMARY KEY, name text) DISTRIBUTED REPLICATED;"
        "CREATE TABLE counters (id int PRIMARY KEY, total int) DISTRIBUTED BY (id)"
    )
    admin.execute(
        "INSERT INTO lines SELECT a * 1000 + b, a * 7919 + b FROM generate_series(1, 500) a, generate_series(0, 999) b"
    )
    admin.execute("INSERT INTO products SELECT i, 'product ' || i FROM generate_series(1, 10000) i")
    admin.execute("INSERT INTO counters SELECT i, 0 FROM generate_series(1, 1000) i")
    for role_name in [f"analyst_{index}" for index in range(LONG_QUERY_COUNT)] + ["dashboard"]:
        admin.execute(f"CREATE ROLE {role_name} PASSWORD 'secret'")
    admin.execute("CREATE ROLE feed PASSWORD 'secret' ACCESS loader")
    analysts = [open_session(cluster, f"analyst_{index}", "10min") for index in range(LONG_QUERY_COUNT)]
    dashboard, feed = open_session(cluster, "dashboard", "3s"), open_session(cluster, "feed", "3s")
    for _ in range(20):
        alone = run_statement(dashboard, LOOKUP), run_statement(feed, UPDATE)
    print("alone:", alone)
    with concurrent.futures.ThreadPoolExecutor(LONG_QUERY_COUNT + 1) as executor:
        long_queries = [executor.submit(run_statement, analyst, LONG_QUERY) for analyst in analysts]
        time.sleep(0.1)
        lookup = run_statement(dashboard, LOOKUP)
        time.sleep(1)
        pending_update = executor.submit(run_statement, feed, UPDATE)
        is_update_in_time = bool(concurrent.futures.wait([pending_update], WRITE_TIMEOUT_SECONDS).done)
        ended_queries = [query.result() for query in long_queries if query.done()]
        for analyst in analysts:
            analyst.cancel()
        update = pending_update.result()
if ended_queries:
    report_inconclusive(f"long queries ended early: {ended_queries}")
update_description = update if is_update_in_time else f"waited until the long queries were canceled, then {update}"
report_result(
    lookup[0] == "ok" and is_update_in_time and update[0] == "ok",
    f"expected an answer within 3 s and a commit within {WRITE_TIMEOUT_SECONDS} s beside {LONG_QUERY_COUNT} long queries;"
    f" lookup: {lookup}; UPDATE: {update_description}",
)
