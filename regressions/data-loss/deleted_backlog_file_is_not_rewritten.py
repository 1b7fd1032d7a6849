"""FAIL-1b and STO-3 (docs/internals/replication.md): a substitute that loses its files fetches its batches again, and while a
replica is down, an acknowledged batch survives the loss of the surviving replica's disk.

One replica is down while 60 batches are acknowledged. All files in the substitute's directory are deleted while it runs. It restores its
data files and staged files within seconds. After 75 s, which includes a scrub, it is restarted, and the surviving replica's disk is destroyed.

Expected: the returning replica replays the backlog, and an exact answer has every row.
With the bug, the substitute never writes its file backlog-N again. It has every delta, but no node can list them, so the partitions stay unavailable.
--control does not delete the file backlog-N, but deletes all others.
"""

import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

BATCH_COUNT = 60
BATCH_ROW_COUNT = 50
REPAIR_SECONDS = 75
RECOVERY_TIMEOUT_SECONDS = 45


def count_rows(connection):
    try:
        record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
        return record["_answer"], record["count"], record["_partitions_included"]
    except psycopg.Error as error:
        return error.sqlstate, None, None


def count_files(directory):
    return {pattern: len(list(directory.glob(pattern))) for pattern in ("backlog-*", "staged/*.deltas")}


with start_isolated_cluster(3, 1, 1) as cluster:
    connection = cluster.open_connection()
    connection.execute("SET cohash.deadline = '10s'")
    connection.execute("CREATE TABLE sales (id bigint PRIMARY KEY) DISTRIBUTED BY (id)")
    down, survivor = (
        cluster.nodes[node_id] for node_id in connection.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]
    )
    (substitute,) = set(cluster.nodes) - {down, survivor}
    directory = cluster.get_directory(substitute)
    cluster.kill_process(down)
    for batch_index in range(BATCH_COUNT):
        connection.execute(
            f"INSERT INTO sales SELECT n + {BATCH_ROW_COUNT * batch_index} FROM generate_series(1, {BATCH_ROW_COUNT}) n"
        )
    time.sleep(8)  # The leader moves the oldest batches into the backlog.
    original_counts = count_files(directory)
    if not original_counts["backlog-*"]:
        report_inconclusive(f"the substitute holds no backlog: {original_counts}")

    for path in list(directory.rglob("*")):
        if path.is_file() and path.name != "process.lock" and not (IS_CONTROL and path.name.startswith("backlog-")):
            path.unlink()
    deadline = time.monotonic() + REPAIR_SECONDS
    while count_files(directory) != original_counts and time.monotonic() < deadline:
        time.sleep(1)
    print(f"the substitute had {original_counts}, and has {count_files(directory)} after its repair")

    cluster.kill_process(substitute)
    cluster.kill_process(survivor, wipe=True)
    for node in cluster.nodes:
        cluster.start_process(node)
    expected = ("exact", BATCH_COUNT * BATCH_ROW_COUNT, 1)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while (observed := count_rows(connection)) != expected and time.monotonic() < deadline:
        time.sleep(1)
    lost_partitions = [row[:2] for row in connection.execute("SELECT * FROM cohash.lost_partitions")]
    report_result(
        observed == expected,
        f"expected (label, count, partitions) {expected}; observed {observed}; lost partitions: {lost_partitions}",
    )
