"""FAIL-10a (docs/operations.md): a decommissioned node leaves cohash.nodes about 10 s after its last replica has moved.

One node of six is down while a few batches commit, so other nodes store the second copies as substitutes. The operator decommissions
one of those, which shares no partition with the node that is down.

Expected: its replicas move, another node takes its staged copies, and it leaves cohash.nodes within 60 s of the last move.
With the bug, it stays listed without replicas until the other node returns or its grace period of 10 minutes ends.
--control commits the batches before the other node goes down.
"""

import time

from harness import IS_CONTROL, list_staged_files, report_inconclusive, report_result, start_cluster

BATCH_COUNT = 10
TIMEOUT_SECONDS = 60


def load_batches(connection):
    for batch_index in range(BATCH_COUNT):
        connection.execute(f"INSERT INTO sales SELECT n + {100 * batch_index} FROM generate_series(1, 100) n")
    time.sleep(7)


def read_placement(connection):
    return [row[0] for row in connection.execute("SELECT node_ids FROM cohash.partitions")]


def is_listed(connection, node_id):
    return node_id in [row[0] for row in connection.execute("SELECT node_id FROM cohash.nodes")]


with start_cluster(6, 6, 1, "--max-heap", 512) as cluster:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (id bigint PRIMARY KEY) DISTRIBUTED BY (id)")
    nodes = cluster.list_processes("node")
    down_id = 0
    unrelated_ids = set(range(len(nodes))).difference(
        *(node_ids for node_ids in read_placement(connection) if down_id in node_ids)
    )
    if IS_CONTROL:
        load_batches(connection)
    cluster.kill_process(nodes[down_id])
    if not IS_CONTROL:
        load_batches(connection)
    leaving_id = max(unrelated_ids, key=lambda node_id: len(list_staged_files(nodes[node_id])))
    if not IS_CONTROL and not list_staged_files(nodes[leaving_id]):
        report_inconclusive("no unrelated node is a substitute")

    connection.execute(f"DECOMMISSION NODE {leaving_id}")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while any(leaving_id in node_ids for node_ids in read_placement(connection)):
        if time.monotonic() > deadline:
            report_inconclusive(f"the replicas of node {leaving_id} did not move")
        time.sleep(0.5)
    start_time = time.monotonic()
    while (is_still_listed := is_listed(connection, leaving_id)) and time.monotonic() - start_time < TIMEOUT_SECONDS:
        time.sleep(0.5)
    report_result(
        not is_still_listed,
        f"expected node {leaving_id} to leave about 10 s after its last move; observed that it is "
        f"{'still' if is_still_listed else 'not'} listed after {time.monotonic() - start_time:.0f} s",
    )
