"""P4, FAIL-7, LOAD-1: a write changes the table that has its name, or fails.

One coordinator is down while `sales` is renamed to `sales_archive` and a new `sales` is loaded. It
starts again while the others are paused. Only then does a client send it `TRUNCATE sales`. The
other coordinators resume 14 s later: after the quorum timeout of the binder (10 s), and before that
of the commit (20 s).

Expected: the statement fails, or empties `sales`; `sales_archive` keeps its 1,000 rows.
With the bug, the name is resolved in the stale catalog, and `sales_archive` is truncated.
--control leaves the other coordinators running. --insert sends an INSERT instead of the TRUNCATE.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import IS_CONTROL, execute_statement, pause_processes, report_inconclusive, report_result, start_cluster

PAUSE_SECONDS = 14
STATEMENT, EXPECTED_SALES_COUNT = (
    ("INSERT INTO sales VALUES (5000)", 11) if "--insert" in sys.argv else ("TRUNCATE sales", 0)
)
CREATE_TABLE = "CREATE TABLE sales (sale_id bigint PRIMARY KEY) DISTRIBUTED BY (sale_id)"


def open_exact_connection(cluster, coordinator_index):
    for _ in range(100):
        try:
            return cluster.open_connection(
                coordinator_index, options="-c cohash.answer_mode=exact -c cohash.deadline=30s"
            )
        except psycopg.OperationalError:
            time.sleep(0.3)
    return report_inconclusive(f"coordinator {coordinator_index} accepts no connection")


with start_cluster(2, 16, 3) as cluster, ThreadPoolExecutor() as executor:
    connection = open_exact_connection(cluster, 0)
    connection.execute(CREATE_TABLE)
    connection.execute("INSERT INTO sales SELECT i FROM generate_series(1, 1000) AS g(i)")
    open_exact_connection(cluster, 2).execute("SELECT count(*) FROM sales")
    time.sleep(3)  # Lets coordinator 2 record the commit index in its log.
    cluster.kill_process(cluster.list_processes("coordinator")[2])
    connection.execute("ALTER TABLE sales RENAME TO sales_archive")
    connection.execute(CREATE_TABLE)
    connection.execute("INSERT INTO sales SELECT i FROM generate_series(2001, 2010) AS g(i)")
    with pause_processes([] if IS_CONTROL else cluster.list_processes("coordinator")[:2]):
        cluster.start_process(cluster.list_processes("coordinator")[2])
        write = executor.submit(execute_statement, open_exact_connection(cluster, 2), STATEMENT)
        wait([write], timeout=PAUSE_SECONDS)
    outcome = write.result()
    row_counts = {
        table: connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0] for table in ("sales", "sales_archive")
    }
    expected_counts = {"sales": EXPECTED_SALES_COUNT if outcome == "committed" else 10, "sales_archive": 1000}
    report_result(
        row_counts == expected_counts, f"{STATEMENT}: {outcome}; row counts: {row_counts}; expected: {expected_counts}"
    )
