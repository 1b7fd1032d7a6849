"""BAK-5, FAIL-5: a restore continues by itself, and DISCARD fails while the backup can supply a partition.

Both nodes of some partitions of the new cluster are destroyed before they have read the backup.
The operator decommissions them, repeats RESTORE, and follows the runbook for what stays unavailable.

Expected: the other four nodes read those partitions from the intact backup, and the count is exact and complete.
With the bug, RESTORE never returns, DISCARD empties the partitions, and the exact count lacks their rows.
--control destroys only one of the two nodes.
"""

import threading

import psycopg
from harness import IS_CONTROL, execute_statement, fetch_records, report_inconclusive, report_result, start_cluster

ROW_COUNT = 6000
RESTORE_TIMEOUT_SECONDS = 40
OPTIONS = "-c cohash.deadline=30s"


def execute_with_timeout(connection: psycopg.Connection, sql: str, timeout_seconds: float) -> str:
    timer = threading.Timer(timeout_seconds, connection.cancel)
    timer.start()
    try:
        return execute_statement(connection, sql)
    finally:
        timer.cancel()


with start_cluster(2, 6, 1, "--max-heap", 512) as source, start_cluster(6, 6, 1, "--max-heap", 512) as target:
    backup_directory = source.directory.parent / "backup"
    with source.open_connection(options=OPTIONS) as connection:
        connection.execute(f"CREATE TABLE sales AS SELECT id FROM generate_series(1, {ROW_COUNT}) id")
        connection.execute(f"BACKUP TO '{backup_directory}'")
    source.run_command("stop")

    connection = target.open_connection(options=OPTIONS)
    node_ids = fetch_records(connection, "SELECT node_ids FROM cohash.partitions")[0]["node_ids"][: 1 if IS_CONTROL else 2]
    for node in target.list_processes("node"):
        if int(node["id"].removeprefix("node-")) in node_ids:
            target.kill_process(node, wipe=True)
    restore_sql = f"RESTORE FROM '{backup_directory}'"
    execute_with_timeout(connection, restore_sql, 10)
    if fetch_records(connection, "SELECT load_version FROM cohash.cluster")[0]["load_version"] == 0:
        report_inconclusive("the first RESTORE did not commit its metadata within 10 s")
    for node_id in node_ids:
        connection.execute(f"DECOMMISSION NODE {node_id}")
    restore_outcome = execute_with_timeout(connection, restore_sql, RESTORE_TIMEOUT_SECONDS)

    lost_indexes = ", ".join(str(row[0]) for row in connection.execute("SELECT * FROM cohash.lost_partitions"))
    discard_outcome = lost_indexes and execute_statement(connection, f"DISCARD LOST PARTITIONS {lost_indexes}")
    if discard_outcome == "committed":
        connection.execute(f"ACCEPT PARTITIONS {lost_indexes}")
    record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
report_result(
    restore_outcome == "committed" and (record["_answer"], record["count"]) == ("exact", ROW_COUNT),
    f"repeated RESTORE: {restore_outcome}; lost partitions: [{lost_indexes}]; DISCARD: {discard_outcome or 'not run'}; "
    f"count: {record['count']} ({record['_answer']}), expected {ROW_COUNT}",
)
