"""FAIL-1 and FAIL-2 (docs/operations.md): a node with an empty disk refills itself, while loads continue.

A partition of 300 MB has three replicas. One node is down, and a second restarts with an empty directory, while two clients commit
small batches. Nothing is slowed down.

Expected: the second node copies the partition once, applies the later batches, and has a current replica.
With the bug, all but the last 16 to 32 batches move into the backlog during the copy. The node then does not recognize the finished copy,
and copies the partition again, for as long as the batches arrive. The script ends after 5 copies.
--control leaves the third node running.
"""

import contextlib
import random
import threading
import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

WRITER_COUNT = 2
ROW_COUNT = 300_000
ROW_BYTES = 1000
MAX_COPY_COUNT = 5
TIMEOUT_SECONDS = 75


def run_writer(cluster, is_finished):
    with cluster.open_connection() as connection:
        while not is_finished.is_set():
            with contextlib.suppress(psycopg.Error):
                connection.execute("INSERT INTO ticks VALUES (1)")


def read_load_version(connection):
    return connection.execute("SELECT load_version FROM cohash.cluster").fetchone()[0]


def is_current(connection, node_id):
    record = next(
        record for record in fetch_records(connection, "SELECT * FROM cohash.nodes") if record["node_id"] == node_id
    )
    return record["current_replica_count"] == 1


def record_copies(directory, copy_names, is_finished):
    while not is_finished.wait(0.05):
        with contextlib.suppress(FileNotFoundError):
            copy_names.update(
                path.name for path in directory.iterdir() if path.stat().st_size > 0.95 * ROW_COUNT * ROW_BYTES
            )


with start_isolated_cluster(3, 1, 1, "--replication-factor=3") as cluster:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE events (id bigint, payload text) DISTRIBUTED BY (id)")
    connection.execute("CREATE TABLE ticks (id bigint) DISTRIBUTED BY (id)")
    generator = random.Random(1)
    with connection.cursor().copy("COPY events FROM STDIN") as copy:
        for first_index in range(0, ROW_COUNT, 1000):
            copy.write(
                "".join(
                    f"{first_index + offset}\t{generator.randbytes(ROW_BYTES // 2).hex()}\n" for offset in range(1000)
                )
            )
    if not cluster.wait_until_healthy():
        report_inconclusive("the load did not reach all three replicas")
    time.sleep(3)

    _, refilled, down = cluster.nodes
    if not IS_CONTROL:
        cluster.kill_process(down)
    is_finished, copy_names = threading.Event(), set()
    writers = [
        threading.Thread(target=run_writer, args=(cluster, is_finished), daemon=True) for _ in range(WRITER_COUNT)
    ]
    for writer in writers:
        writer.start()
    time.sleep(10)
    cluster.kill_process(refilled, wipe=True)
    cluster.start_process(refilled)
    threading.Thread(
        target=record_copies, args=(cluster.get_directory(refilled) / "data", copy_names, is_finished), daemon=True
    ).start()

    start_time, first_version = time.monotonic(), read_load_version(connection)
    while (
        not (is_refilled := is_current(connection, 1))
        and len(copy_names) < MAX_COPY_COUNT
        and time.monotonic() - start_time < TIMEOUT_SECONDS
    ):
        time.sleep(0.5)
    elapsed_seconds, batch_count = time.monotonic() - start_time, read_load_version(connection) - first_version
    is_finished.set()
    observation = (
        f"expected a current replica after 1 copy; observed {'a' if is_refilled else 'no'} current replica after "
        f"{len(copy_names)} copies, {batch_count} batches and {elapsed_seconds:.0f} s"
    )
    if not is_refilled and len(copy_names) < 2:
        report_inconclusive(observation)
    report_result(is_refilled, observation)
