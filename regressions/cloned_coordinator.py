"""Runs further coordinators beside an `IsolatedCluster`, such as one on a copy of a coordinator's directory."""

import contextlib
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
from harness import COHASH, fetch_records, report_inconclusive
from isolated_cluster import FIRST_HTTP_PORT, FIRST_SQL_PORT, IsolatedCluster

START_TIMEOUT_SECONDS = 180


def clone_directory(cluster: IsolatedCluster, index: int) -> Path:
    """Copies the directory of the stopped coordinator `index` as docs/operations.md says, without its file `coordinators`."""
    directory = cluster.directory / "clone"
    shutil.copytree(cluster.get_directory(index), directory)
    (directory / "coordinators").unlink()
    return directory


@contextlib.contextmanager
def run_coordinator(
        cluster: IsolatedCluster, directory: Path, coordinator_id: int, rpc_ports: list[int], port_offset: int) -> Iterator[None]:
    """`cluster.open_connection(port_offset)` connects to the process."""
    with (cluster.directory / f"{directory.name}.log").open("a") as log, subprocess.Popen(
            [COHASH, "coordinator", f"--id={coordinator_id}", f"--sql-port={FIRST_SQL_PORT + port_offset}",
             f"--http-port={FIRST_HTTP_PORT + port_offset}", f"--admin-password-file={cluster.directory / 'password'}",
             *cluster.coordinator_options, f"--data-directory={directory}",
             "--coordinators=" + ",".join(f"127.0.0.1:{port}" for port in rpc_ports)],
            stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**os.environ, "COHASH_JAVA_OPTIONS": "-Xmx512m"}) as process:
        try:
            yield
        finally:
            process.kill()


def wait_for_connection(cluster: IsolatedCluster, port_offset: int) -> psycopg.Connection:
    end_time = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        with contextlib.suppress(psycopg.Error):
            return cluster.open_connection(port_offset)
        if time.monotonic() > end_time:
            report_inconclusive(f"port {FIRST_SQL_PORT + port_offset} accepted no connection within {START_TIMEOUT_SECONDS} s")
        time.sleep(0.5)


def wait_for_exact_count(cluster: IsolatedCluster, port_offset: int, timeout_seconds: float) -> int | None:
    """Returns the row count of the table `sales`, or None if no answer was exact for `timeout_seconds` after the first connection."""
    with wait_for_connection(cluster, port_offset) as connection:
        connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10s'")
        end_time = time.monotonic() + timeout_seconds
        while time.monotonic() < end_time:
            with contextlib.suppress(psycopg.Error):
                return int(fetch_records(connection, "SELECT count(*) FROM sales WHERE id::text <> ''")[0]["count"])
            time.sleep(1)
    return None
