"""FAIL-1 and FAIL-1a (docs/guarantees.md): after an outage, all replicas become current without an operator.

One replica is down while batches commit, until the backlog and the new rows have filled the surviving replica's disk. The replica
returns and catches up, so the backlog of about 3 MB is no longer needed.

Expected: the surviving node deletes the released batches, which frees far more space than it needs, and catches up.
With the bug, it writes its manifest before it deletes any staged file. That fails on the full disk, so it never frees the space.
--control leaves the disk with free space.
"""

import contextlib
import random
import shutil
import time

from harness import IS_CONTROL, copy_rows, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

LARGE_BATCH_COUNT = 50
SMALL_BATCH_COUNT = 150
FREE_BYTES = 64 << 10
MAX_FILL_COUNT = 3
RECOVERY_TIMEOUT_SECONDS = 70  # No replica moves to a node for a minute after its last failed write.


def measure_staged_bytes(directory):
    byte_count = 0
    for path in directory.glob("staged/*.deltas"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


with start_isolated_cluster(4, 4, 1, disk_mib=128) as cluster:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE events (id bigint, payload text) DISTRIBUTED BY (id)")
    down, survivor = (
        cluster.nodes[node_id] for node_id in connection.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]
    )
    directory = cluster.get_directory(survivor)
    cluster.kill_process(down)
    generator = random.Random(1)
    for _ in range(LARGE_BATCH_COUNT):
        copy_rows(connection, "events", ((row_index, generator.randbytes(400).hex()) for row_index in range(200)))
    time.sleep(5)

    with contextlib.ExitStack() as filler:
        # The survivor can delete files after the filler got its size, which leaves free space.
        for _ in range(MAX_FILL_COUNT):
            filler.close()
            if not IS_CONTROL:
                filler.enter_context(cluster.fill_disk(survivor, FREE_BYTES))
            for _ in range(SMALL_BATCH_COUNT):
                connection.execute("INSERT INTO events SELECT n, 'small' FROM generate_series(1, 20) n")
            time.sleep(2)
            if IS_CONTROL or shutil.disk_usage(directory).free <= FREE_BYTES:
                break
        has_unsaved_manifest = (directory / "data" / "manifest.tmp").exists()
        initial_bytes = measure_staged_bytes(directory)
        print(
            f"the survivor has {initial_bytes} staged bytes and {shutil.disk_usage(directory).free} free bytes; "
            f"a write of its manifest has failed: {has_unsaved_manifest}"
        )
        if not IS_CONTROL and shutil.disk_usage(directory).free > FREE_BYTES:
            report_inconclusive("the disk did not fill up")
        cluster.start_process(down)
        is_healthy = cluster.wait_until_healthy(RECOVERY_TIMEOUT_SECONDS)
        final_bytes = measure_staged_bytes(directory)
        print(
            "last warning:",
            [
                line[-170:]
                for line in (cluster.directory / f"{cluster.get_name(survivor)}.log").read_text().splitlines()
                if "WARN" in line
            ][-1:],
        )
        report_result(
            is_healthy or final_bytes < initial_bytes / 2,
            f"expected the survivor to delete most of {initial_bytes} staged bytes; observed {final_bytes} staged bytes, "
            f"{shutil.disk_usage(directory).free} free bytes, and full replication: {is_healthy}",
        )
