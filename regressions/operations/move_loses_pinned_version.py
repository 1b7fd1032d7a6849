"""FAIL-10, STO-6: a report that is pinned to the previous load version stays exact while a node pair is removed.

Expected: the exact count of a version that is seconds old. With --control, no node is removed.
"""
import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

with start_cluster(4, 16) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales (sale_id integer) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales SELECT * FROM generate_series(1, 1000)")
    connection.execute("INSERT INTO sales SELECT * FROM generate_series(1001, 2000)")
    time.sleep(5)  # For the release of the staged deltas.
    if not IS_CONTROL:
        for node_id in connection.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]:
            cluster.run_command("remove-node", f"node-{node_id}")
    cluster.run_command("wait")
    connection.add_notice_handler(lambda notice: print(notice.message_primary))
    connection.execute("SET cohash.load_version = 1")
    connection.execute("SET cohash.answer_mode = exact")
    try:
        outcome = fetch_records(connection, "SELECT count(*) AS row_count FROM sales WHERE sale_id % 2 >= 0")
    except psycopg.Error as error:
        outcome = f"{error.sqlstate}: {error.diag.message_primary}"
report_result(outcome == [{"row_count": 1000}], f"at load version 1 of 2, on a healthy cluster: {outcome}")
