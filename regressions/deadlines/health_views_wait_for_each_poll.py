"""MON-1, P3: the health views describe an outage within the default deadline, however they are queried.

Two of three coordinators and one node are paused, and another session polls `cohash.nodes` all the time.
Each poll waits 1 s for the paused processes. Expected: a join of the views, and a query with a parameter,
which is described before it runs, are answered. With the bug, each reference and each description polls
again, behind the other session's poll, and the queries get 53000. --control pauses no process.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, Cluster, execute_statement, pause_processes, report_result, start_cluster

QUERIES = [
    (
        "SELECT count(*) FROM cohash.cluster, cohash.nodes n, cohash.coordinators c WHERE n.reachable AND c.reachable",
        None,
    ),
    ("SELECT count(*) FROM cohash.nodes WHERE reachable AND host <> %s", ["absent"]),
]
EXPECTED_COUNTS = [9, 3] if IS_CONTROL else [2, 2]
stop_event = threading.Event()


def poll_nodes(cluster: Cluster) -> None:
    with cluster.open_connection() as connection:
        while not stop_event.wait(0.05):
            execute_statement(connection, "SELECT * FROM cohash.nodes")


def fetch_count(connection: psycopg.Connection, sql: str, parameters: list[str] | None) -> int | str | None:
    try:
        return connection.execute(sql, parameters).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


with start_cluster(3, 6, 3, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    for query in QUERIES * 3:
        fetch_count(connection, *query)
    silent_processes = cluster.list_processes("coordinator")[1:] + cluster.list_processes("node")[2:]
    with ThreadPoolExecutor() as executor:
        poller = executor.submit(poll_nodes, cluster)
        try:
            stop_event.wait(1)
            with pause_processes([] if IS_CONTROL else silent_processes):
                counts = [fetch_count(connection, *query) for query in QUERIES * 3]
        finally:
            stop_event.set()
        poller.result()
report_result(counts == EXPECTED_COUNTS * 3, f"expected {EXPECTED_COUNTS} three times; observed {counts}")
