"""FAIL-7: a coordinator without a quorum does not claim that an acknowledged table is absent.

Coordinator 2 is cut off from the other two, which then create and load `sales`, and replace `prices`.

Expected on coordinator 2: 57P03 for the INSERT; an approximate answer, 57P03 or 53000 for the queries.
With the bug, all three get 42P01, which no client retries on another coordinator. --control cuts no link.
"""

import contextlib
import time

import psycopg
from harness import IS_CONTROL, report_result
from isolated_cluster import start_isolated_cluster

STATEMENTS = ["SELECT count(*) FROM sales", "SELECT sum(id) FROM prices WHERE id > 0", "INSERT INTO sales VALUES (2)"]


def get_outcome(connection, sql):
    try:
        connection.execute(sql)
        return "succeeded"
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"


with start_isolated_cluster(2, 8, 3) as cluster:
    majority, minority = cluster.open_connection(0), cluster.open_connection(2)
    minority.execute("CREATE TABLE prices (id integer); INSERT INTO prices VALUES (1)")
    with contextlib.nullcontext() if IS_CONTROL else cluster.cut_links([2], [0, 1]):
        time.sleep(5)
        majority.execute("""
            CREATE TABLE sales (id integer); INSERT INTO sales VALUES (1);
            DROP TABLE prices; CREATE TABLE prices (id integer); INSERT INTO prices VALUES (2)""")
        time.sleep(2)
        outcomes = {sql: get_outcome(minority, sql) for sql in STATEMENTS}
    report_result(not any(outcome.startswith("42P01") for outcome in outcomes.values()), outcomes)
