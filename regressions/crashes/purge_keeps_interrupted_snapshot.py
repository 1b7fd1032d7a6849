"""BAK-6: when PURGE DELETED ROWS returns, no Raft log or snapshot holds a deleted row.

The metadata holds the root rows of split keys. A coordinator gets an empty disk, and crashes while it receives
the leader's snapshot. It is restarted and catches up. The split keys are then deleted and purged.

Expected: no file of a coordinator or node has the rows.
With the bug, the snapshot of the interrupted transfer stays in `raft/GROUP/tmp/` for good.
Control: the coordinator does not crash.
"""

import contextlib
import time
from pathlib import Path

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

MARKER = "erased-person@example.com"


def find_marked_files(directory):
    paths = []
    for path in Path(directory).rglob("*"):
        with contextlib.suppress(OSError):
            if "query-log" not in path.parts and "logs" not in path.parts and MARKER.encode() in path.read_bytes():
                paths.append(str(path.relative_to(directory)))
    return paths


def has_partial_snapshot(coordinator):
    with contextlib.suppress(OSError):
        return any(
            path.stat().st_size > 1 << 16
            for path in Path(coordinator["data_directory"]).glob("raft/*/tmp/*/snapshot.*")
        )
    return False


with start_cluster(2, 2, 3) as cluster, cluster.open_connection() as connection:
    connection.execute(
        "CREATE TABLE customers (customer_id bigint PRIMARY KEY, notes text) DISTRIBUTED BY (customer_id) WITH (split_threshold = 10)"
    )
    connection.execute(
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint) COLOCATE WITH customers (customer_id) ON DELETE CASCADE"
    )
    # Long rows make the transfer last long enough to interrupt it.
    connection.execute(
        f"INSERT INTO customers SELECT id, id || repeat('{MARKER}', 10000) FROM generate_series(0, 19) id"
    )
    connection.execute("INSERT INTO orders SELECT id, id % 20 FROM generate_series(1, 2000) id")
    if not connection.execute("SELECT * FROM cohash.split_keys").fetchall():
        report_inconclusive("no key was split")
    # This truncates the log, as 2,048 entries would, so an empty coordinator needs a snapshot.
    connection.execute("PURGE DELETED ROWS")
    coordinator = cluster.list_processes("coordinator")[2]
    cluster.kill_process(coordinator, wipe=True)
    cluster.start_process(coordinator)
    if not IS_CONTROL:
        coordinator = cluster.list_processes("coordinator")[2]
        deadline = time.monotonic() + 40
        while not has_partial_snapshot(coordinator):
            if time.monotonic() > deadline:
                report_inconclusive("no transfer of a snapshot was seen within 40 s")
            time.sleep(0.001)
        cluster.kill_process(coordinator)
        if not has_partial_snapshot(coordinator):
            report_inconclusive("the transfer ended before the crash")
        cluster.run_command("start")
    else:
        time.sleep(15)
    connection.execute("DELETE FROM customers")
    connection.execute("PURGE DELETED ROWS")
    marked_files = find_marked_files(cluster.directory)
report_result(not marked_files, f"the purge succeeded; files that have the deleted rows: {marked_files}")
