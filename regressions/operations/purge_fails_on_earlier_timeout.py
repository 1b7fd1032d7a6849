"""BAK-6: PURGE DELETED ROWS fails with 55000 only if a process is down or cannot write.

A healthy cluster runs one purge after another for 100 s.

Expected: each succeeds.
With the bug, the timer of a snapshot request that had succeeded 60 s earlier fails the request in progress.
Control: the purges end after 45 s, before any timer expires.
"""

import time

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster(2, 1000) as cluster, cluster.open_connection() as connection:
    columns = ", ".join(f"value_{index} bigint DEFAULT 1" for index in range(50))
    connection.execute(f"CREATE TABLE sales (sale_id bigint PRIMARY KEY, {columns}) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales (sale_id) SELECT generate_series(1, 10000)")
    deadline = time.monotonic() + (45 if IS_CONTROL else 100)
    purge_count = 0
    while time.monotonic() < deadline:
        purge_count += 1
        start_seconds = time.monotonic()
        try:
            connection.execute("PURGE DELETED ROWS")
        except psycopg.Error as error:
            elapsed_seconds = time.monotonic() - start_seconds
            report_result(
                False,
                f"purge {purge_count} failed after {elapsed_seconds:.1f} s with {error.sqlstate}: {error.diag.message_primary}",
            )
report_result(True, f"{purge_count} purges succeeded")
