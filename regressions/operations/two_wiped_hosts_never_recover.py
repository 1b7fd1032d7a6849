"""FAIL-8, FAIL-11: one surviving host of three recovers a cluster with three replicas.

Two hosts, each with a coordinator and a node, start with empty directories. The operator follows docs/operations.md:
add two nodes, and decommission the two empty ones.

Expected: answers are exact again, with every row.
With the bug, the surviving coordinator places the added nodes. They are empty too, so the other coordinators never
get the confirmations of a majority.
--control keeps the coordinators' directories.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

TIMEOUT_SECONDS = 90
REPAIR_ROUND_SECONDS = 2


def wait_until(cluster, sql, predicate):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(psycopg.Error), cluster.open_connection() as connection:
            if predicate(fetch_records(connection, sql)):
                return True
        time.sleep(0.5)
    return False


with ThreadPoolExecutor() as executor, start_cluster(3, 8, 3, "--replication-factor", 3) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        connection.execute("INSERT INTO sales SELECT id FROM generate_series(1, 200) id")
    cluster.run_command("wait")
    coordinators, nodes = cluster.list_processes("coordinator")[1:], cluster.list_processes("node")[1:]
    for process in coordinators + nodes:
        cluster.kill_process(process, wipe=process in nodes or not IS_CONTROL)
    cluster.start_process(*coordinators, *nodes)
    # The command returns only once the quorum is back.
    executor.submit(cluster.run_command, "add-nodes", 2, timeout=TIMEOUT_SECONDS)
    if not wait_until(cluster, "SELECT * FROM cohash.nodes", lambda records: len(records) == 5):
        report_inconclusive("the added nodes did not register")
    time.sleep(REPAIR_ROUND_SECONDS)
    with cluster.open_connection() as connection:
        connection.execute("DECOMMISSION NODE 1")
        connection.execute("DECOMMISSION NODE 2")
    is_recovered = wait_until(
        cluster,
        "SELECT count(*) FROM sales WHERE id % 2 = 0",
        lambda records: (records[0]["_answer"], records[0]["count"]) == ("exact", 100),
    )
report_result(is_recovered, f"an exact answer had every row within {TIMEOUT_SECONDS} s: {is_recovered}")
