"""P1, P4: coordinators are added and dropped while batches commit and queries run.

The only coordinator gets two others, and is then dropped and destroyed. The nodes list only its address.

Expected: every insertion is acknowledged, every exact count has all of them, and the last count is exact.
--control keeps the first coordinator.
"""

import contextlib
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from harness import COHASH, IS_CONTROL, Cluster, fetch_records, report_inconclusive, report_result, start_cluster

STARTUP_TIMEOUT_SECONDS = 180


def reserve_ports(port_count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        return [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(port_count)]


@contextlib.contextmanager
def run_coordinator(options: dict[str, object]) -> Iterator[subprocess.Popen[bytes]]:
    command = [COHASH, "coordinator", *(f"{name}={value}" for name, value in options.items())]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_connection(cluster: Cluster, port: int) -> psycopg.Connection:
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while True:
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.open_connection(port=port, options="-c cohash.deadline=60s")
        if time.monotonic() > deadline:
            report_inconclusive(f"port {port} accepted no connection within {STARTUP_TIMEOUT_SECONDS} s")
        time.sleep(0.5)


def insert_and_count(connection: psycopg.Connection, answers: list[tuple[str, int]]) -> None:
    connection.execute("INSERT INTO sales VALUES (%s)", [len(answers)])
    record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
    answers.append((record["_answer"], record["count"]))


with start_cluster(2, 4, 1) as cluster, contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
    original = cluster.list_processes("coordinator")[0]
    arguments = Path(f"/proc/{original['pid']}/cmdline").read_text().rstrip("\0").split("\0")
    options = dict(argument.split("=", 1) for argument in arguments[arguments.index("coordinator") + 1 :])
    ports = reserve_ports(8)
    options["--coordinators"] += "".join(f",127.0.0.1:{port}" for port in ports[6:])
    cluster.kill_process(original)
    processes = []
    for index in range(3):
        directory = cluster.directory / f"added-{index}" if index else original["data_directory"]
        overrides = {"--id": index, "--data-directory": directory, "--sql-port": ports[index], "--http-port": ports[3 + index]}
        processes.append(stack.enter_context(run_coordinator({**options, **overrides})))
    wait_for_connection(cluster, ports[0]).execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")

    answers: list[tuple[str, int]] = []
    changes = ["ADD COORDINATOR 1", "ADD COORDINATOR 2", *([] if IS_CONTROL else ["DROP COORDINATOR 0"])]
    for index, change in enumerate(changes):
        admin, client = wait_for_connection(cluster, ports[index]), wait_for_connection(cluster, ports[index])
        statement = executor.submit(admin.execute, f"ALTER SYSTEM {change}")
        while not statement.done():
            insert_and_count(client, answers)
        statement.result()
    if not IS_CONTROL:
        processes[0].kill()
    insert_and_count(client, answers)

    member_ids = [record["coordinator_id"] for record in fetch_records(client, "SELECT * FROM cohash.coordinators")]
    is_correct = all(label != "exact" or count == index + 1 for index, (label, count) in enumerate(answers))
    report_result(
        is_correct and answers[-1][0] == "exact" and member_ids == ([0, 1, 2] if IS_CONTROL else [1, 2]),
        f"the members are {member_ids}; the answers were {answers}",
    )
