"""P3: a query is answered whenever 1% of the partitions respond; while the nodes apply a batch, queries read the previous version.

Another trigger of slow_replicas_refuse_new_version.py. Both nodes take 20 s for each write to a new data file. A
CREATE TABLE AS is withheld while they apply it, and another session then creates an unrelated view, as the threads of dbt do.
Needs `strace`, and the permission to trace the nodes.

Expected: a query of a table that neither statement touches is answered exactly.
With the bug, the second schema change publishes the unapplied batch, and the query fails with 53000.
Control: no view is created.
"""

import concurrent.futures
import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

QUERY = "SELECT count(*) FROM sales WHERE amount = 1"


def is_traced(node):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        threads = Path(f"/proc/{node['pid']}/task").iterdir()
        return all("TracerPid:\t0\n" not in (thread / "status").read_text() for thread in threads)
    return False


@contextlib.contextmanager
def delay_data_writes(node):
    paths = [f"--trace-path={node['data_directory']}/data/{file_id:016x}.data" for file_id in range(32)]
    command = ["strace", "-f", "-qq", "-o", os.devnull, "--trace=write", "--inject=write:delay_enter=20s", *paths]
    tracer = subprocess.Popen([*command, "-p", str(node["pid"])], stderr=subprocess.DEVNULL)
    try:
        attach_deadline = time.monotonic() + 20
        while not is_traced(node):
            if time.monotonic() > attach_deadline:
                report_inconclusive("strace could not attach to a node")
            time.sleep(0.1)
        yield
    finally:
        tracer.kill()
        tracer.wait()


def count_rows(connection):
    try:
        return fetch_records(connection, QUERY)[0]["count"]
    except psycopg.errors.InsufficientResources as error:
        return error.diag.message_primary


def execute_in_new_session(cluster, sql):
    with cluster.open_connection() as session:
        session.execute(sql)


if not shutil.which("strace"):
    report_inconclusive("strace is not installed")
with (start_cluster(2, 4, 1, "--max-heap", 768) as cluster, cluster.open_connection() as connection,
      concurrent.futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as delays):
    connection.execute("CREATE TABLE sales (id integer, amount integer) DISTRIBUTED BY (id)")
    connection.execute("INSERT INTO sales SELECT id, 1 FROM generate_series(1, 100) id")
    connection.execute("CREATE TABLE first_copy AS SELECT * FROM sales")
    connection.execute(f"SET cohash.deadline = '30s'; {QUERY}; SET cohash.deadline = '3s'")
    time.sleep(2)
    for node in cluster.list_processes("node"):
        delays.enter_context(delay_data_writes(node))
    batch = executor.submit(execute_in_new_session, cluster, "CREATE TABLE second_copy AS SELECT * FROM sales")
    time.sleep(5)
    previous_count = count_rows(connection)
    if batch.done() or previous_count != 100:
        report_inconclusive(f"the batch was not withheld: {previous_count}")
    if not IS_CONTROL:
        executor.submit(execute_in_new_session, cluster, "CREATE VIEW unrelated AS SELECT 1 AS one")
    time.sleep(3)
    count = count_rows(connection)
report_result(count == 100, f"expected 100 rows: {count}")
