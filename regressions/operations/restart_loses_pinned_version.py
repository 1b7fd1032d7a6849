"""After the nodes restart one at a time, a pinned version of a few seconds ago gets 53000, with all partitions "down".

Promise: a cohash.load_version that is not retained is 22023 (docs/answers.md, "Errors"), and a query gets 53000 only if
partitions do not respond. That a restart drops old versions is documented (docs/internals/storage-format.md).
Trigger: after one further batch, each node is restarted, and catches up before the next. A session then reads the pinned version.
With --control, no node is restarted.
"""

import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 512) as cluster, cluster.open_connection() as connection:
    connection.execute(
        "CREATE TABLE prices (id int PRIMARY KEY) DISTRIBUTED BY (id); INSERT INTO prices SELECT g FROM generate_series(1, 1000) g"
    )
    (load_version,) = connection.execute("SELECT load_version FROM cohash.cluster").fetchone()
    connection.execute("INSERT INTO prices SELECT g FROM generate_series(1001, 2000) g")
    time.sleep(
        5
    )  # A node that is killed before it has synced the batch applies it again, and so keeps the earlier version.
    for node in [] if IS_CONTROL else cluster.list_processes("node"):
        cluster.kill_process(node)
        cluster.start_process(node)
        cluster.run_command("wait")
        time.sleep(3)
    connection.execute(f"SET cohash.deadline = '20s'; SET cohash.load_version = {load_version}")
    try:
        (record,) = fetch_records(connection, "SELECT count(*) AS row_count FROM prices WHERE id > 0")
        observed = f"{record['_answer']} {record['row_count']}"
    except psycopg.Error as error:
        observed = f"{error.sqlstate} ({error.diag.message_primary})"
    report_result(
        observed == "exact 1000" or observed.startswith("22023"),
        f"expected: exact 1000, or 22023; observed: {observed}",
    )
