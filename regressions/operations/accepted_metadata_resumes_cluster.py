"""FAIL-8, FAIL-9: ACCEPT METADATA resumes a cluster whose nodes cannot confirm the log.

A cluster of two nodes and three coordinators loses power, and one node its disk.

Expected: an exact query is refused with a hint that names the command. After the command it has every row, writes
commit, and the next restart needs no operator.
--control keeps the disk, so that the command changes nothing.
"""

import contextlib
import time

import psycopg
from harness import IS_CONTROL, Cluster, report_inconclusive, report_result, start_cluster

STARTUP_TIMEOUT_SECONDS = 120
EXACT_OPTIONS = "-c cohash.answer_mode=exact -c cohash.deadline=20s"


def wait_for_nodes(cluster: Cluster) -> None:
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error), cluster.open_connection() as connection:
            if connection.execute("SELECT count(*) FROM cohash.nodes WHERE reachable").fetchone()[0] == 2:
                return
        time.sleep(0.5)
    report_inconclusive(f"the nodes were not reachable within {STARTUP_TIMEOUT_SECONDS} s")


def fetch_count(cluster: Cluster) -> int | str:
    """Returns the exact row count, or the hint of the refusal."""
    try:
        with cluster.open_connection(options=EXACT_OPTIONS) as connection:
            return connection.execute("SELECT count(*) FROM sales WHERE id % 2 >= 0").fetchone()[0]
    except psycopg.errors.InsufficientResources as error:
        return error.diag.message_hint


with start_cluster(2, 8, 3) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        connection.execute("INSERT INTO sales SELECT generate_series(1, 200)")
    for process in cluster.list_processes():
        cluster.kill_process(process, wipe=process["id"] == "node-1" and not IS_CONTROL)
    cluster.start_process(*cluster.list_processes())
    wait_for_nodes(cluster)
    first_outcome = fetch_count(cluster)
    with cluster.open_connection(1) as connection:
        connection.execute("ACCEPT METADATA")
        counts = [fetch_count(cluster)]
        connection.execute("INSERT INTO sales VALUES (0)")
    cluster.run_command("wait")
    cluster.run_command("stop")
    cluster.run_command("start")
    counts.append(fetch_count(cluster))
report_result(
    (IS_CONTROL or "ACCEPT METADATA" in str(first_outcome)) and counts == [200, 201], f"{first_outcome=}; {counts=}"
)
