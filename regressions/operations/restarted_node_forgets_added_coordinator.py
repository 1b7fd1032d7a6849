"""SYS-3: nodes learn the address of an added coordinator; only one with an empty directory needs it in its list.

The only coordinator is replaced by one with a new id. A node then restarts with its disk and the same command line,
which has the default --port.

Expected: the node is reachable again within 45 s.
With the bug, it has forgotten the address that it had learned, and never registers.
--control adds the second coordinator, but keeps the first.
"""

import contextlib
import os
import socket
import subprocess
import time
from pathlib import Path

import psycopg
from harness import COHASH, IS_CONTROL, Cluster, fetch_records, report_inconclusive, report_result, start_cluster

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


with start_cluster(2, 4, 1, "--max-heap", 512) as cluster, contextlib.ExitStack() as stack:
    original = cluster.list_processes("coordinator")[0]
    options = read_options(original)
    internal_port, sql_port, http_port = reserve_ports(3)
    options["--coordinators"] += f",127.0.0.1:{internal_port}"
    cluster.kill_process(original)
    original_process = start_coordinator(stack, options)
    overrides = {"--id": 1, "--data-directory": cluster.directory / "added", "--sql-port": sql_port, "--http-port": http_port}
    start_coordinator(stack, {**options, **overrides})
    connection = wait_for_connection(cluster, options["--sql-port"])
    connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while True:
        try:
            connection.execute("ALTER SYSTEM ADD COORDINATOR 1")
            break
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            if time.monotonic() > deadline:
                report_inconclusive(f"coordinator 1 was not added: {error}")
            time.sleep(0.5)
    connection = wait_for_connection(cluster, sql_port)
    if not IS_CONTROL:
        connection.execute("ALTER SYSTEM DROP COORDINATOR 0")
        original_process.kill()
    connection.execute("INSERT INTO sales SELECT generate_series(1, 100)")

    node = cluster.list_processes("node")[0]
    cluster.kill_process(node)
    cluster.start_process(node)
    deadline = time.monotonic() + 45
    while True:
        reachability = [record["reachable"] for record in fetch_records(connection, "SELECT * FROM cohash.nodes")]
        if all(reachability) or time.monotonic() > deadline:
            break
        time.sleep(0.5)
report_result(all(reachability), f"the reachability of the nodes is {reachability}")
