"""WIT-5, P4: ACCEPT METADATA succeeds although a node has reported a later version, and exact answers omit a batch.

Promise (docs/operations.md): ACCEPT METADATA "fails with 55000 if a node has reported a later version. That holds even if
the node is now down, unless it is also decommissioned."

Trigger: nodes 0 and 1 store a batch while node 2 is down. The coordinator starts from an earlier copy. Node 0 reports the
later version, and then node 1 does. Node 1 stops, and node 0 loses its disk. Node 1 is not decommissioned.

Expected: ACCEPT METADATA fails with 55000.
--control lets node 1 report before node 0.
"""
import contextlib
import shutil
import time

import psycopg
from harness import IS_CONTROL, execute_statement, fetch_records, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

TIMEOUT_SECONDS = 60


def wait_until(condition, description):
    end_time = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < end_time:
        with contextlib.suppress(psycopg.Error):
            if condition():
                return
        time.sleep(0.3)
    report_inconclusive(f"no {description} within {TIMEOUT_SECONDS} s")


def query_cluster(sql):
    with cluster.open_connection() as connection:
        return fetch_records(connection, sql)


def list_reachable_node_ids():
    return {record["node_id"] for record in query_cluster("SELECT node_id FROM cohash.nodes WHERE reachable")}


with start_isolated_cluster(3, 6, 1) as cluster:
    coordinator, (erased_node, stopped_node, stale_node) = cluster.coordinators[0], cluster.nodes
    with cluster.open_connection() as connection:
        connection.execute("ALTER SYSTEM SET cohash.replication_factor = 3")
        connection.execute("CREATE TABLE sales AS SELECT id FROM generate_series(1, 100) id")
    cluster.wait_until_healthy()
    cluster.kill_process(stale_node)
    with cluster.pause_process(coordinator):
        shutil.copytree(cluster.get_directory(coordinator), cluster.directory / "copy")
    with cluster.open_connection() as connection:
        connection.execute("INSERT INTO sales SELECT id FROM generate_series(101, 200) id")
    time.sleep(2)
    for index in (coordinator, erased_node, stopped_node):
        cluster.kill_process(index, wipe=index == coordinator)
    shutil.move(cluster.directory / "copy", cluster.get_directory(coordinator))

    cluster.start_process(coordinator)
    for index in (stopped_node, erased_node) if IS_CONTROL else (erased_node, stopped_node):
        cluster.start_process(index)
        log_path = cluster.directory / f"{cluster.get_name(index)}.log"
        wait_until(lambda path=log_path: "the coordinators have lost metadata" in path.read_text(), f"refusal in {log_path.name}")
    cluster.kill_process(stopped_node)
    cluster.kill_process(erased_node, wipe=True)
    cluster.start_process(erased_node)
    cluster.start_process(stale_node)
    wait_until(lambda: list_reachable_node_ids() == {0, 2}, "report of nodes 0 and 2")
    with cluster.open_connection() as connection:
        outcome = execute_statement(connection, "ACCEPT METADATA")
        record = fetch_records(connection, "SELECT count(*) FROM sales")[0] if outcome == "committed" else {}
    report_result(outcome == "55000", f"expected: 55000; observed: {outcome}, answer {record.get('_answer')} with {record.get('count')} of 200 rows")
