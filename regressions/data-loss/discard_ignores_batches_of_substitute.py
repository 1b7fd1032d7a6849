"""FAIL-1b and FAIL-5 (docs/internals/replication.md): while a replica is down, an acknowledged batch survives the loss of the other's
disk, and DISCARD LOST PARTITIONS fails if a node has the latest version or the next batch.

One node of a new cluster fails before the first load, so every batch is stored on the other replica and on a substitute. The disk of that
other replica is then destroyed. The operator follows the runbook: decommission the nodes that will not return, and discard what is unavailable.

Expected: the partitions are rebuilt from the substitute's batches, or DISCARD fails with 55000.
With the bug, they stay unavailable, and DISCARD empties them and deletes the batches, although a running node has every one.
--control starts empty nodes with the same ids instead of the decommission. They rebuild the partitions from the same batches.
"""

import time

import psycopg
from harness import IS_CONTROL, execute_statement, fetch_records, report_inconclusive, report_result, start_cluster

BATCH_COUNT = 50
BATCH_ROW_COUNT = 100
RECOVERY_TIMEOUT_SECONDS = 40


def count_rows(connection):
    try:
        record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
        return record["_answer"], record["count"]
    except psycopg.Error as error:
        return error.sqlstate, None


with start_cluster(4, 4, 1, "--max-heap", 512) as cluster:
    connection = cluster.open_connection()
    connection.execute("SET cohash.deadline = '10s'")
    connection.execute("CREATE TABLE sales (id bigint PRIMARY KEY) DISTRIBUTED BY (id)")
    node_ids = connection.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]
    down_node, surviving_node = (cluster.list_processes("node")[node_id] for node_id in node_ids)
    cluster.kill_process(down_node, wipe=True)
    for batch_index in range(BATCH_COUNT):
        connection.execute(
            f"INSERT INTO sales SELECT n + {BATCH_ROW_COUNT * batch_index} FROM generate_series(1, {BATCH_ROW_COUNT}) n"
        )
    time.sleep(6)
    cluster.kill_process(surviving_node, wipe=True)

    if IS_CONTROL:
        cluster.start_process(down_node, surviving_node)
    else:
        for node_id in node_ids:
            if (outcome := execute_statement(connection, f"DECOMMISSION NODE {node_id}")) != "committed":
                report_inconclusive(f"DECOMMISSION NODE {node_id} failed with {outcome}")
    expected = ("exact", BATCH_COUNT * BATCH_ROW_COUNT)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while (observed := count_rows(connection)) != expected and time.monotonic() < deadline:
        time.sleep(1)
    if observed == expected:
        report_result(True, f"expected and observed {expected}")

    lost_indexes = ", ".join(str(row[0]) for row in connection.execute("SELECT * FROM cohash.lost_partitions"))
    outcome = execute_statement(connection, f"DISCARD LOST PARTITIONS {lost_indexes}")
    if outcome == "committed":
        execute_statement(connection, f"ACCEPT PARTITIONS {lost_indexes}")
    observed = count_rows(connection)
    report_result(
        outcome == "55000" or observed == expected,
        f"expected {expected}, or 55000 from DISCARD; observed that partitions {lost_indexes} stayed unavailable, "
        f"DISCARD: {outcome}, and then {observed}",
    )
