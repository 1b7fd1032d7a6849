"""Decommissioning a pair of healthy nodes makes an open transaction with a large write fail after 60 s.

Promise: nodes are removed online (docs/operations.md, "Adding and removing nodes"), and only conflicts and key violations
may fail a load while the coordinators and one replica of each partition are healthy (docs/guarantees.md).
Trigger: a transaction updates 150,000 rows and stays open, as a long migration does. An operator decommissions the two
nodes of one pair, and waits until cohash.nodes no longer lists them. No process is stopped. The transaction then commits.
With --control, the transaction updates 50,000 rows, which is not a large write.
"""

import time

import psycopg
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

ROW_COUNT, REMOVAL_TIMEOUT_SECONDS = 50_000 if IS_CONTROL else 150_000, 150
with (
    start_cluster(4, 8, 1, "--max-heap", 512) as cluster,
    cluster.open_connection() as writer,
    cluster.open_connection() as operator,
):
    writer.execute("CREATE TABLE prices (id int PRIMARY KEY, amount int) DISTRIBUTED BY (id)")
    copy_rows(writer, "prices", ((key, 0) for key in range(ROW_COUNT)))
    writer.execute("BEGIN; UPDATE prices SET amount = 1")
    pair = set(operator.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0])
    start_time = time.monotonic()
    for node_id in pair:
        operator.execute(f"DECOMMISSION NODE {node_id}")
    # A removal that waits for the transaction keeps the promise.
    while (
        listed_ids := pair & {row[0] for row in operator.execute("SELECT * FROM cohash.nodes")}
    ) and time.monotonic() - start_time < REMOVAL_TIMEOUT_SECONDS:
        time.sleep(1)
    removal = f"after {time.monotonic() - start_time:.0f} s, {len(listed_ids)} of the 2 nodes were listed"
    start_time = time.monotonic()
    try:
        writer.execute("COMMIT")
        outcome = "succeeded"
    except psycopg.Error as error:
        outcome = f"failed with {error.sqlstate} ({error.diag.message_primary})"
    report_result(
        outcome == "succeeded",
        f"expected: COMMIT succeeds; observed: {removal}; COMMIT {outcome} after {time.monotonic() - start_time:.0f} s",
    )
