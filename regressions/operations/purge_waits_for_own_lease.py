"""BAK-6, FAIL-10: PURGE DELETED ROWS succeeds on a healthy cluster whose replicas move while it runs.

Two nodes are added. PURGE starts as soon as a replica is moving, and waits for the moves.

Expected: PURGE succeeds about 30 s after the moves, when the former replicas are deleted.
With the bug, its own lease keeps those replicas, and it fails with 55000 after 120 s.
--control starts PURGE after the moves.
"""

import threading
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster(2, 32) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales (sale_id integer PRIMARY KEY) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales SELECT * FROM generate_series(1, 100000)")
    connection.execute("DELETE FROM sales WHERE sale_id = 5")
    placement_query = "SELECT * FROM cohash.partitions ORDER BY 1"
    time.sleep(3)
    first_placement = connection.execute(placement_query).fetchall()
    adder = threading.Thread(target=cluster.run_command, args=("add-nodes", 2))
    adder.start()
    deadline = time.monotonic() + 60
    while connection.execute(placement_query).fetchall() == first_placement:
        if time.monotonic() > deadline:
            report_inconclusive("no replica moved within 60 s")
        time.sleep(0.02)
    if IS_CONTROL:
        adder.join()
        cluster.run_command("wait")
        time.sleep(10)
    start_time = time.monotonic()
    try:
        outcome = connection.execute("PURGE DELETED ROWS").statusmessage
    except psycopg.Error as error:
        outcome = f"{error.sqlstate}: {error.diag.message_primary}"
    elapsed_seconds = time.monotonic() - start_time
    adder.join()
report_result(outcome.startswith("PURGE"), f"after {elapsed_seconds:.0f} s: {outcome}")
