"""FAIL-1b (docs/internals/replication.md): while a replica is down, an acknowledged batch survives the loss of the other's disk.

One node of a new cluster is down during RESTORE, which succeeds without it. Sixty batches are acknowledged, so the oldest
form a backlog on a substitute. The disk of the other replica is then lost, and both nodes start. The backup is intact.

Expected: the partitions are rebuilt from the backup and the backlog, and an exact answer has every row.
With the bug, the nodes refuse the backup's content because it precedes the pending batches, and the partitions stay unavailable.
--control loads only 10 batches, which form no backlog.
"""

import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

BASE_ROW_COUNT = 1000
BATCH_ROW_COUNT = 50
BATCH_COUNT = 10 if IS_CONTROL else 60
RECOVERY_TIMEOUT_SECONDS = 60


def count_rows(cluster):
    try:
        with cluster.open_connection() as connection:
            connection.execute("SET cohash.deadline = '10s'")
            record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
            return record["_answer"], record["count"], record["_partitions_included"]
    except psycopg.Error as error:
        return error.sqlstate, None, None


with start_cluster(2, 4) as source:
    backup_directory = source.directory.parent / "backups"
    connection = source.open_connection()
    connection.execute("CREATE TABLE sales (id bigint PRIMARY KEY) DISTRIBUTED BY (id)")
    connection.execute(f"INSERT INTO sales SELECT n FROM generate_series(1, {BASE_ROW_COUNT}) n")
    connection.execute(f"BACKUP TO '{backup_directory}'")
    source.run_command("stop")

    with start_cluster(4, 4, 1, "--max-heap", 512) as cluster:
        connection = cluster.open_connection()
        down_id, survivor_id = connection.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]
        cluster.kill_process(cluster.list_processes("node")[down_id])
        try:
            connection.execute(f"RESTORE FROM '{backup_directory}'")
        except psycopg.Error as error:
            report_inconclusive(f"the RESTORE failed: {error}")
        for batch_index in range(BATCH_COUNT):
            first_id = BASE_ROW_COUNT + batch_index * BATCH_ROW_COUNT + 1
            connection.execute(
                f"INSERT INTO sales SELECT n FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) n"
            )
        time.sleep(8)  # The leader moves the oldest batches into the backlog.
        cluster.kill_process(cluster.list_processes("node")[survivor_id], wipe=True)
        cluster.run_command("start")

        expected = ("exact", BASE_ROW_COUNT + BATCH_COUNT * BATCH_ROW_COUNT, 4)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while (observed := count_rows(cluster)) != expected and time.monotonic() < deadline:
            time.sleep(1)
        lost_partitions = [row[:2] for row in connection.execute("SELECT * FROM cohash.lost_partitions")]
        report_result(
            observed == expected,
            f"expected (label, count, partitions) {expected}; observed {observed}; lost partitions: {lost_partitions}",
        )
