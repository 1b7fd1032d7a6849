"""BAK-6: when PURGE DELETED ROWS returns, no data file holds a deleted row.

A node's disk fails its `unlink` calls with EIO during one purge, which therefore fails. The disk recovers, and
the operator repeats the statement. Needs `strace`, and the permission to trace the node.

Expected: the purge that succeeds leaves no file with the row.
With the bug, the node has forgotten the files that it could not delete, until its next restart.
Control: the disk does not fail.
"""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster

MARKER = "erased-person@example.com"


@contextlib.contextmanager
def fail_unlink_calls(node):
    paths = [f"--trace-path={path}" for path in Path(node["data_directory"]).glob("data/*.data")]
    command = [
        "strace",
        "-f",
        "-qq",
        "-o",
        os.devnull,
        "--trace=/unlink",
        "--inject=/unlink:error=EIO",
        *paths,
        "-p",
        str(node["pid"]),
    ]
    tracer = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        time.sleep(2)
        yield
    finally:
        tracer.terminate()
        tracer.wait()


def purge_rows(connection):
    try:
        connection.execute("PURGE DELETED ROWS")
        return "succeeded"
    except psycopg.Error as error:
        return f"failed with {error.sqlstate}"


if not shutil.which("strace"):
    report_inconclusive("strace is not installed")
with start_cluster(2, 4) as cluster, cluster.open_connection() as connection:
    connection.execute(
        "CREATE TABLE customers (customer_id bigint PRIMARY KEY, email text) DISTRIBUTED BY (customer_id)"
    )
    copy_rows(
        connection, "customers", ((index, MARKER if index == 7 else f"{index}@example.com") for index in range(10_000))
    )
    connection.execute("DELETE FROM customers WHERE customer_id = 7")
    time.sleep(3)
    node = cluster.list_processes("node")[0]
    with contextlib.nullcontext() if IS_CONTROL else fail_unlink_calls(node):
        first_outcome = purge_rows(connection)
    time.sleep(3)
    second_outcome = purge_rows(connection)
    marked_files = [
        str(path.relative_to(cluster.directory))
        for path in Path(node["data_directory"]).rglob("*.data")
        if MARKER.encode() in path.read_bytes()
    ]
report_result(
    second_outcome != "succeeded" or not marked_files,
    f"the first purge {first_outcome}, and the second {second_outcome}; files that have the deleted row: {marked_files}",
)
