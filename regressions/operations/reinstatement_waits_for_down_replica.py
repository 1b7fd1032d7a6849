"""docs/internals/replication.md: if a former replica has the only current copy, the partition moves back to it.

The cluster has three zones. A node is added, and a partition moves from one zone to the other two. Both of its new
replicas are destroyed before the former one has deleted its copy.

Expected: the former replica serves the partition within seconds, so that an exact answer has every row.
With the bug, the move back waits for a destroyed replica, and the partition is unavailable for the whole grace period.
--control uses no zones.
--decommission moves the partition by decommissioning a node instead.
"""

import sys
import time

import psycopg
from harness import IS_CONTROL, copy_rows, fetch_records, report_inconclusive, report_result, start_cluster

ROW_COUNT = 3000
MOVE_TIMEOUT_SECONDS = 60
RECOVERY_TIMEOUT_SECONDS = 40
IS_DECOMMISSION = "--decommission" in sys.argv


def read_placement(connection):
    return dict(connection.execute("SELECT partition_index, node_ids FROM cohash.partitions").fetchall())


def count_rows(connection):
    try:
        return connection.execute("SELECT count(*) FROM sales").fetchall()[0][0]
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def wait_for_move(connection, initial_placement):
    """Returns a partition whose former and current replicas are in three zones."""
    deadline = time.monotonic() + MOVE_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        zones = {node["node_id"]: node["zone"] for node in fetch_records(connection, "SELECT * FROM cohash.nodes")}
        for index, node_ids in read_placement(connection).items():
            initial_ids = set(initial_placement[index])
            all_zones = {zones.get(node_id) for node_id in initial_ids.union(node_ids)}
            if set(node_ids) != initial_ids and (IS_CONTROL or len(all_zones) == 3):
                return index, node_ids
        time.sleep(0.1)
    report_inconclusive("no partition moved to a third zone")


zone_arguments = [] if IS_CONTROL else ["--zones", 3]
with start_cluster(6 if IS_DECOMMISSION else 5, 30, 1, "--max-heap", 300, *zone_arguments) as cluster:
    connection = cluster.open_connection()
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10s'")
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY)")
    copy_rows(connection, "sales", [(key,) for key in range(ROW_COUNT)])
    initial_placement = read_placement(connection)
    if IS_DECOMMISSION:
        connection.execute("DECOMMISSION NODE 0")
    else:
        cluster.run_command("add-nodes", 1)
    partition_index, node_ids = wait_for_move(connection, initial_placement)
    for node_id in node_ids:
        cluster.kill_process(cluster.list_processes("node")[node_id], wipe=True)
    print(f"partition {partition_index} moved from {initial_placement[partition_index]} to {node_ids}")
    if any(set(initial_ids) == set(node_ids) for initial_ids in initial_placement.values()):
        report_inconclusive("another partition had only the destroyed replicas")

    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while (observed := count_rows(connection)) != ROW_COUNT and time.monotonic() < deadline:
        time.sleep(1)
    change_count = (cluster.directory / "logs" / "coordinator-0.log").read_text().count("Changing the placement")
    report_result(
        observed == ROW_COUNT,
        f"expected {ROW_COUNT} rows; observed {observed}; partition {partition_index} is on "
        f"{read_placement(connection)[partition_index]} after {change_count} placement changes",
    )
