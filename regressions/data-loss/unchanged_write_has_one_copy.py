"""P4: a write that changes nothing is acknowledged only when the version that it read is on two nodes.

A transaction commits while one of two nodes is destroyed, and so is not acknowledged. Idempotent statements then repeat
its parts, and find nothing to do.

Expected: none is acknowledged while only one node exists, even if it is down.
All are once an empty node has taken the lost one's id.
--control only restarts the node.
"""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from harness import IS_CONTROL, pause_processes, report_inconclusive, report_result, start_cluster

FIRST_SQL = "TRUNCATE returns; INSERT INTO sales VALUES (100, 5); CREATE TABLE totals AS SELECT 1 AS id"
RETRIES = [
    "DELETE FROM returns WHERE id = 1",
    "TRUNCATE returns",
    "UPDATE sales SET amount = 5 WHERE id = 100 AND amount <> 5",
    "INSERT INTO sales VALUES (100, 5) ON CONFLICT (id) DO UPDATE SET amount = 5 WHERE sales.amount <> 5",
    "INSERT INTO sales SELECT 100, 5 WHERE (SELECT count(*) FROM sales) = 20",
    "CREATE TABLE IF NOT EXISTS totals AS SELECT 1 AS id",
]

with ThreadPoolExecutor(len(RETRIES) + 2) as executor, start_cluster(2, 4) as cluster:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer) DISTRIBUTED BY (id)")
    connection.execute("CREATE TABLE returns (id integer PRIMARY KEY) DISTRIBUTED BY (id)")
    connection.execute("INSERT INTO returns VALUES (1)")
    for key in range(20):
        connection.execute(f"INSERT INTO sales VALUES ({key}, 0)")
    lost_node, slow_node = cluster.list_processes("node")
    staging_directory = Path(lost_node["data_directory"]) / "staged"
    connection.execute("BEGIN; " + FIRST_SQL)
    previous_files = set(staging_directory.glob("*.deltas"))
    with pause_processes([slow_node]):
        commit = executor.submit(connection.execute, "COMMIT")
        deadline = time.monotonic() + 5
        while set(staging_directory.glob("*.deltas")) <= previous_files and time.monotonic() < deadline:
            time.sleep(0.001)
        time.sleep(0.2)
        os.kill(lost_node["pid"], signal.SIGKILL)
        if not IS_CONTROL:
            shutil.rmtree(lost_node["data_directory"], ignore_errors=True)
    wait([commit], timeout=4)
    with cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s") as reader:
        if not reader.execute("SELECT id FROM sales WHERE id = 100").fetchall():
            report_inconclusive("the first transaction did not commit")

    retries = {sql: executor.submit(cluster.open_connection().execute, sql) for sql in RETRIES}
    wait(retries.values(), timeout=5)
    cluster.kill_process(slow_node)
    retries["without any node"] = executor.submit(cluster.open_connection().execute, RETRIES[-1])
    wait(retries.values(), timeout=3)
    early_statements = [sql for sql, retry in retries.items() if retry.done() and retry.exception() is None]
    cluster.start_process(lost_node, slow_node)
    failures = {sql: retry.exception() for sql, retry in retries.items() if retry.exception()}
report_result(not early_statements and not failures, f"acknowledged with one copy: {early_statements}; {failures=}")
