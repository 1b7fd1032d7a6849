"""The scenario of a coordinator copy that is confirmed by nodes which were down during later changes."""

import contextlib
import shutil
import time
from collections.abc import Callable

import psycopg
from harness import IS_CONTROL, Cluster, fetch_records, pause_processes, report_inconclusive, start_cluster

STARTUP_TIMEOUT_SECONDS = 120
OBSERVATION_SECONDS = 15


def wait_for_nodes(cluster: Cluster, node_count: int) -> None:
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error), cluster.open_connection() as connection:
            if len(fetch_records(connection, "SELECT * FROM cohash.nodes WHERE reachable")) >= node_count:
                return
        time.sleep(0.5)
    report_inconclusive(f"{node_count} nodes were not reachable within {STARTUP_TIMEOUT_SECONDS} s")


def query_restored_copy(apply_change: Callable[[Cluster, psycopg.Connection], None]) -> tuple[str | None, int | None]:
    """Returns the label or SQLSTATE, and the value, of a query of the view `total` after the restore.

    The view is 1 when the coordinator is copied. Three of five nodes then fail, except under --control, and `apply_change`
    runs. Finally the coordinator starts from its copy, with only those three nodes.
    """
    with start_cluster(5, 5, 1) as cluster:
        coordinator, nodes = cluster.list_processes("coordinator")[0], cluster.list_processes("node")
        backup_directory = coordinator["data_directory"] + ".old"
        failed_count = 0 if IS_CONTROL else 3
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE prices (id integer) DISTRIBUTED REPLICATED")
            connection.execute("CREATE VIEW total AS SELECT count(*) AS value FROM prices")
            connection.execute("INSERT INTO prices VALUES (1)")
            cluster.run_command("wait")
            with pause_processes([coordinator]):
                shutil.copytree(coordinator["data_directory"], backup_directory)
            for node in nodes[:failed_count]:
                cluster.kill_process(node)
            apply_change(cluster, connection)
        cluster.kill_process(coordinator, wipe=True)
        for node in nodes[failed_count:]:
            cluster.kill_process(node)
        shutil.move(backup_directory, coordinator["data_directory"])
        cluster.start_process(coordinator, *nodes[:3])
        wait_for_nodes(cluster, 3)
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while True:
            try:
                with cluster.open_connection() as connection:
                    record = fetch_records(connection, "SELECT value FROM total")[0]
                answer = record["_answer"], record["value"]
            except psycopg.Error as error:
                answer = error.sqlstate, None
            if answer[0] == "exact" or time.monotonic() > deadline:
                return answer
            time.sleep(0.5)
