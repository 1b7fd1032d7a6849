"""A node that is cut off from the other nodes during a large write, but not from the coordinator, fails the write after 60 s.

Promise: if a node fails during a large write, another replica runs its partitions again (docs/loading.md, "Large writes");
only conflicts and key violations may fail a load while the coordinators and one replica of each partition are healthy
(docs/guarantees.md).
Trigger: the links between one of four nodes and the other three begin to drop all packets as an UPDATE of 150,000 rows starts.
With --control, the node's link to the coordinator is cut too.
"""

import time

import psycopg
from harness import IS_CONTROL, copy_rows, report_result
from isolated_cluster import start_isolated_cluster

ROW_COUNT = 150_000
with start_isolated_cluster(4, 8, 1) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE prices (id int PRIMARY KEY, amount int) DISTRIBUTED BY (id)")
    copy_rows(connection, "prices", ((key, 0) for key in range(ROW_COUNT)))
    connection.execute("UPDATE prices SET amount = 1")
    with cluster.cut_links(cluster.nodes[:1], cluster.nodes + (cluster.coordinators if IS_CONTROL else [])):
        start_time = time.monotonic()
        try:
            connection.execute("UPDATE prices SET amount = 2")
            outcome = "committed"
        except psycopg.Error as error:
            outcome = f"failed with {error.sqlstate} ({error.diag.message_primary})"
        elapsed_seconds = time.monotonic() - start_time
    report_result(
        outcome == "committed", f"expected: the UPDATE commits; observed: it {outcome} after {elapsed_seconds:.0f} s"
    )
