"""P3: queries are refused although every partition is healthy, because their smallest samples exceed the cores.

400 connections each send one self-join through a broadcast at the same moment, under a deadline of 500 ms.
Planning it and running it on one partition take some tens of milliseconds of CPU, which no shedding reduces.
Expected: each gets an exact or approximate answer. --control sends 20, one at a time, under the default deadline.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

CLIENT_COUNT = 20 if IS_CONTROL else 400
QUERY = "SELECT count(*) FROM lines a JOIN lines b ON a.product_id = b.line_id WHERE a.amount > {} AND b.amount < 50"


def run_query(connection, sql):
    try:
        return fetch_records(connection, sql)[0]["_answer"]
    except psycopg.Error as error:
        return error.sqlstate


with start_cluster(2, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE lines (line_id bigint PRIMARY KEY, product_id integer, amount integer)")
    connection.execute(
        "INSERT INTO lines SELECT i, i % 30011, i * 31 % 997 FROM"
        " (SELECT a * 1000 + b AS i FROM generate_series(1, 400) a, generate_series(0, 999) b) s"
    )
    options = "" if IS_CONTROL else "-c cohash.deadline=500ms"
    connections = [cluster.open_connection(options=options) for _ in range(CLIENT_COUNT)]
    with ThreadPoolExecutor(1 if IS_CONTROL else CLIENT_COUNT) as executor:
        outcomes = collections.Counter(executor.map(run_query, connections, map(QUERY.format, range(CLIENT_COUNT))))
report_result(outcomes.keys() <= {"exact", "approximate"}, f"outcomes: {dict(outcomes)}")
