"""ZONE-1 and ZONE-3 (docs/operations.md, docs/guarantees.md): repair never leaves the copies of a batch in one zone, and
acknowledged batches survive the loss of all disks of a zone.

The cluster has two zones and three replicas, so a partition has two replicas in one zone and one in the other. One of the two
is down while 50 batches are acknowledged. The operator decommissions the other, waits until cohash.nodes no longer lists it, and
stops it. All disks of the other zone are then destroyed, and every remaining node starts.

Expected: an exact answer has every row. The decommission may wait for the node that is down; the script then continues without it.
With the bug, the replica moves to the other zone and the leaving node deletes its rows, although its zone keeps only a stale replica.
--control leaves out the decommission.
"""

import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

BATCH_COUNT = 50
BATCH_ROW_COUNT = 200
PARTITION_COUNT = 12
DECOMMISSION_TIMEOUT_SECONDS = 45
RECOVERY_TIMEOUT_SECONDS = 45


def count_rows(connection):
    try:
        record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
        return record["_answer"], record["count"], record["_partitions_included"]
    except psycopg.Error as error:
        return error.sqlstate, None, None


def read_zones(connection):
    return {record["node_id"]: record["zone"] for record in fetch_records(connection, "SELECT * FROM cohash.nodes")}


def read_placement(connection):
    return [row[0] for row in connection.execute("SELECT node_ids FROM cohash.partitions ORDER BY 1")]


with start_cluster(6, PARTITION_COUNT, 1, "--zones", 2, "--replication-factor", 3, "--max-heap", 512) as cluster:
    connection = cluster.open_connection()
    connection.execute("SET cohash.deadline = '10s'")
    connection.execute("CREATE TABLE sales (id bigint PRIMARY KEY) DISTRIBUTED BY (id)")
    zones = read_zones(connection)
    pairs = [
        (first, second)
        for node_ids in read_placement(connection)
        for first in node_ids
        for second in node_ids
        if first < second and zones[first] == zones[second]
    ]
    if not pairs:
        report_inconclusive("no partition has two replicas in one zone")
    down_id, leaving_id = max(pairs, key=pairs.count)
    print(f"zones: {zones}; placement: {read_placement(connection)}; down: {down_id}; leaving: {leaving_id}")

    cluster.kill_process(cluster.list_processes("node")[down_id])
    for batch_index in range(BATCH_COUNT):
        first_id = batch_index * BATCH_ROW_COUNT + 1
        connection.execute(
            f"INSERT INTO sales SELECT n FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) n"
        )
    time.sleep(3)

    if not IS_CONTROL:
        connection.execute(f"DECOMMISSION NODE {leaving_id}")
        deadline = time.monotonic() + DECOMMISSION_TIMEOUT_SECONDS
        while leaving_id in read_zones(connection) and time.monotonic() < deadline:
            time.sleep(0.5)
        if leaving_id not in read_zones(connection):
            cluster.kill_process(cluster.list_processes("node")[leaving_id])
        print(
            f"after the decommission: nodes {sorted(read_zones(connection))}; placement: {read_placement(connection)}"
        )

    nodes = cluster.list_processes("node")
    destroyed_nodes = [nodes[node_id] for node_id, zone in zones.items() if zone != zones[down_id]]
    for node in destroyed_nodes:
        cluster.kill_process(node, wipe=True)
    cluster.start_process(nodes[down_id], *destroyed_nodes)

    expected = ("exact", BATCH_COUNT * BATCH_ROW_COUNT, PARTITION_COUNT)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while (observed := count_rows(connection)) != expected and time.monotonic() < deadline:
        time.sleep(1)
    lost_partitions = [row[:2] for row in connection.execute("SELECT * FROM cohash.lost_partitions")]
    leaving_log = (cluster.directory / "logs" / "coordinator-0.log").read_text()
    print(f"the leader warned that the removed node may have rows: {'may still have rows' in leaving_log}")
    report_result(
        observed == expected,
        f"expected (label, count, partitions) {expected}; observed {observed}; lost partitions: {lost_partitions}",
    )
