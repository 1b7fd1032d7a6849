"""docs/operations.md, "Checking health": `cohash.cluster` and `cohash.nodes` report the quorum and the unreachable nodes.

Trigger: one of three coordinators is cut off from the other two, but reaches the nodes. The majority commits one INSERT.

Expected: with the default deadline of 3 s, the first coordinator answers both views, and reports no quorum.
With the bug, each query gets 53000, "the query could not be planned within the deadline of 3s". --control commits nothing.
"""

import time

import psycopg
from harness import IS_CONTROL, report_result
from isolated_cluster import start_isolated_cluster

ELECTION_SECONDS = 5
EXPECTED_VALUES = {"SELECT quorum_available FROM cohash.cluster": False, "SELECT count(*) FROM cohash.nodes": 2}


def fetch_value(connection: psycopg.Connection, sql: str) -> object:
    try:
        return connection.execute(sql).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


with start_isolated_cluster(2, 4, 3) as cluster, cluster.open_connection(0) as minority, cluster.open_connection(1) as majority:
    majority.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
    for sql in EXPECTED_VALUES:
        fetch_value(minority, sql)
    with cluster.cut_links([0], [1, 2]):
        time.sleep(ELECTION_SECONDS)
        if not IS_CONTROL:
            majority.execute("INSERT INTO sales VALUES (1)")
        values = {sql: fetch_value(minority, sql) for sql in EXPECTED_VALUES}
report_result(values == EXPECTED_VALUES, f"expected {EXPECTED_VALUES}; observed: {values}")
