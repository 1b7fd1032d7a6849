"""FAIL-2, STO-2, MON-1: a running node whose data files were deleted refills itself, or reports the loss.

The data files of node 1 are deleted while it runs, as by a cleanup job. A query reads them, and the node's
scrub passes over them. `cluster wait` reports full replication. Then the disk of node 0 is replaced, and
both nodes start again.

Expected: all rows. With --control, node 1 restarts after the deletion, and so notices it.
"""
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

ROW_COUNT = 100_000
SCRUB_SECONDS = 70
QUERY = "SELECT count(*) AS row_count FROM sales WHERE sale_id % 2 >= 0"

with start_cluster(2, 4) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales (sale_id integer PRIMARY KEY) DISTRIBUTED BY (sale_id)")
    connection.execute(f"INSERT INTO sales SELECT * FROM generate_series(1, {ROW_COUNT})")
    cluster.run_command("wait")
    time.sleep(7)  # For the release of the staged deltas.
    node = cluster.list_processes("node")[1]
    for path in Path(node["data_directory"], "data").glob("*.data"):
        path.unlink()
    connection.execute(QUERY)
    if IS_CONTROL:
        cluster.kill_process(node)
        cluster.start_process(node)
    else:
        time.sleep(SCRUB_SECONDS)
    status = cluster.run_command("wait", "--timeout", 30, check=False)
    if status.returncode != 0:
        report_inconclusive(f"the replicas did not become current: {status.stderr}")
    print(status.stdout)
    nodes = cluster.list_processes("node")
    cluster.kill_process(nodes[0], wipe=True)
    cluster.kill_process(nodes[1])
    cluster.start_process(*nodes)
    cluster.run_command("wait", "--timeout", 20, check=False)
    try:
        record = fetch_records(connection, QUERY)[0]
        outcome = record["row_count"], record["_answer"]
    except psycopg.Error as error:
        outcome = error.sqlstate, error.diag.message_primary
report_result(outcome == (ROW_COUNT, "exact"), f"after one disk was replaced in a fully replicated cluster: {outcome}")
