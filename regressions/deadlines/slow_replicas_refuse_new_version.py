"""P3: a query is answered whenever 1% of the partitions respond; `COMMIT` returns when queries see the batch.

Both nodes take 20 s for each write to a new data file, which a node needs to apply a batch, but not to stage it or
to read earlier ones. Needs `strace`, and the permission to trace the nodes.

Expected: after a small batch is acknowledged, a query is answered.
With the bug, a small batch is visible as soon as it commits, and is acknowledged before any replica has applied it.
Queries then fail with 53000, although every replica can serve the previous version.
Control: the disks are fast.
"""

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


if not shutil.which("strace"):
    report_inconclusive("strace is not installed")
with start_cluster(2, 4) as cluster, cluster.open_connection() as connection, contextlib.ExitStack() as delays:
    connection.execute("CREATE TABLE sales (id integer, amount integer) DISTRIBUTED BY (id)")
    connection.execute("INSERT INTO sales SELECT id, 1 FROM generate_series(1, 100) id")
    connection.execute(f"SET cohash.deadline = '30s'; {QUERY}; SET cohash.deadline = '3s'")
    time.sleep(2)
    for node in [] if IS_CONTROL else cluster.list_processes("node"):
        delays.enter_context(delay_data_writes(node))
    connection.execute("INSERT INTO sales SELECT id, 1 FROM generate_series(1, 100) id")
    try:
        outcome = fetch_records(connection, QUERY)[0]["count"]
    except psycopg.errors.InsufficientResources as error:
        outcome = error.diag.message_primary
report_result(outcome == 200, f"expected 200 rows: {outcome}")
