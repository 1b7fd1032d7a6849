"""One node whose disk hangs blocks every large write, although the other replica of each partition is healthy.

Promise: when a node's disk fails or is slow, "loads continue, provided that the other replicas are healthy"
(docs/operations.md, "A node's disk fails"); if a node fails, another replica runs its partitions of a large write again
(docs/loading.md, "Large writes").
Trigger: each fsync of one of four nodes blocks, and a client then updates 150,000 rows. A COPY of as many rows shows that
the cluster can store a batch meanwhile.
With --control, the node is paused instead, so that it fails as a whole.
"""

import threading
import time

from harness import IS_CONTROL, copy_rows, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

ROW_COUNT, TIMEOUT_SECONDS = 150_000, 90
with (
    start_isolated_cluster(4, 8, 1) as cluster,
    cluster.open_connection() as connection,
    cluster.open_connection() as writer,
):
    for table in ("prices", "loaded"):
        connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int) DISTRIBUTED BY (id)")
    copy_rows(connection, "prices", ((key, 0) for key in range(ROW_COUNT)))
    node, outcomes = cluster.nodes[0], []
    with (
        cluster.pause_process(node)
        if IS_CONTROL
        else cluster.inject_system_calls(node, "fsync,fdatasync", "delay_enter=600s")
    ):
        time.sleep(3)
        start_time = time.monotonic()
        copy_rows(connection, "loaded", ((key, 0) for key in range(ROW_COUNT)))
        copy_seconds = time.monotonic() - start_time
        if copy_seconds > 30:
            report_inconclusive(f"the COPY took {copy_seconds:.0f} s")
        thread = threading.Thread(
            target=lambda: outcomes.append(execute_statement(writer, "UPDATE prices SET amount = 1")), daemon=True
        )
        start_time = time.monotonic()
        thread.start()
        thread.join(TIMEOUT_SECONDS)
        outcome, update_seconds = outcomes[0] if outcomes else "still running", time.monotonic() - start_time
    thread.join(30)
    report_result(
        outcome == "committed",
        f"expected: the UPDATE commits within {TIMEOUT_SECONDS} s; observed: the COPY committed after {copy_seconds:.1f} s, "
        f"and the UPDATE was {outcome} after {update_seconds:.1f} s",
    )
