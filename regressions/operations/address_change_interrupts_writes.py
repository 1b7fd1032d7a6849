"""SYS-5: queries and loads continue while the coordinators get new addresses.

The runbook says to restart every process with the new list. Coordinator 0 has restarted with it, and coordinator 1
is down for its restart. The other two run.

Expected: one of the two running coordinators commits an insertion.
With the bug, they cannot reach each other, so both fail it.
--control restarts coordinator 0 with the same addresses.
"""

import contextlib
import os
import socket
import subprocess
import time
from pathlib import Path

import psycopg
from harness import COHASH, IS_CONTROL, Cluster, execute_statement, report_inconclusive, report_result, start_cluster

STARTUP_TIMEOUT_SECONDS = 120


def reserve_ports(port_count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        return [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(port_count)]


def read_options(coordinator: dict) -> dict[str, str]:
    arguments = Path(f"/proc/{coordinator['pid']}/cmdline").read_text().rstrip("\0").split("\0")
    return dict(argument.split("=", 1) for argument in arguments[arguments.index("coordinator") + 1 :])


def start_coordinator(stack: contextlib.ExitStack, options: dict) -> subprocess.Popen[bytes]:
    command = [COHASH, "coordinator", *(f"{name}={value}" for name, value in options.items())]
    environment = {**os.environ, "COHASH_JAVA_OPTIONS": "-Xmx1g"}
    process = stack.enter_context(
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=environment)
    )
    stack.callback(process.kill)
    return process


def wait_for_connection(cluster: Cluster, port: int | str) -> psycopg.Connection:
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.open_connection(port=port, options="-c cohash.deadline=10s")
        time.sleep(0.5)
    report_inconclusive(f"port {port} accepted no connection within {STARTUP_TIMEOUT_SECONDS} s")


with start_cluster(2, 4, 3, "--max-heap", 512) as cluster, contextlib.ExitStack() as stack:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
    coordinators = cluster.list_processes("coordinator")
    options = read_options(coordinators[0])
    if not IS_CONTROL:
        options["--coordinators"] = ",".join(f"127.0.0.1:{port}" for port in reserve_ports(3))
    unchanged_connection = cluster.open_connection(2)
    cluster.kill_process(coordinators[0])
    start_coordinator(stack, options)
    restarted_connection = wait_for_connection(cluster, options["--sql-port"])
    outcome_before_restart = execute_statement(restarted_connection, "INSERT INTO sales VALUES (0)")
    cluster.kill_process(coordinators[1])
    outcomes = [
        execute_statement(connection, "INSERT INTO sales VALUES (1)")
        for connection in (unchanged_connection, restarted_connection)
    ]
report_result(
    "committed" in outcomes,
    f"with all three running, the restarted one: {outcome_before_restart}; without coordinator 1: {outcomes}",
)
