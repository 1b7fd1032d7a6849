"""P4: a coordinator that starts with an empty disk and an outdated --coordinators list loses no data.

One of three coordinators is emptied, and started with a list of only itself, so that it creates another cluster. A node
restarts meanwhile. The coordinator is then emptied again, and started with the right list.

Expected: it acknowledges no write and gives no count while it has the outdated list. The others keep loading, and all
three then count every acknowledged row.
--control leaves out the start with the outdated list.
"""

import shutil
import subprocess
import time
from pathlib import Path

import psycopg
from harness import COHASH, IS_CONTROL, Cluster, execute_statement, report_inconclusive, report_result, start_cluster

TIMEOUT_SECONDS = 90
STATEMENTS = ["CREATE ROLE stray", "CREATE TABLE stray (id integer)", "INSERT INTO sales VALUES (0)", "TABLE sales"]


def wait_for_connection(cluster: Cluster, coordinator_index: int) -> psycopg.Connection:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            return cluster.open_connection(coordinator_index)
        except psycopg.OperationalError as error:
            last_error = error
            time.sleep(0.5)
    report_inconclusive(f"coordinator {coordinator_index} accepts no connection: {last_error}")


def count_rows(cluster: Cluster, coordinator_index: int) -> int:
    with wait_for_connection(cluster, coordinator_index) as connection:
        connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
        return connection.execute("SELECT count(*) FROM sales").fetchall()[0][0]


with start_cluster(2, 4, 3) as cluster:
    connection = cluster.open_connection(1)
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY)")
    connection.execute("INSERT INTO sales SELECT generate_series(1, 100)")
    coordinator, node = cluster.list_processes("coordinator")[0], cluster.list_processes("node")[0]
    arguments = Path(f"/proc/{coordinator['pid']}/cmdline").read_text().rstrip("\0").split("\0")
    arguments = [
        argument.split(",")[0] if argument.startswith("--coordinators=") else argument
        for argument in arguments[arguments.index("coordinator") :]
    ]
    cluster.kill_process(coordinator, wipe=True)
    outcomes = []
    if not IS_CONTROL:
        with (cluster.directory / "outdated-list.log").open("w") as log:
            process = subprocess.Popen([COHASH, *arguments], stdout=log, stderr=log)
        try:
            stray_connection = wait_for_connection(cluster, 0)
            cluster.kill_process(node)
            cluster.start_process(node)
            connection.execute("INSERT INTO sales SELECT generate_series(101, 200)")
            outcomes = [execute_statement(stray_connection, statement) for statement in STATEMENTS]
        finally:
            process.kill()
            process.wait()
        shutil.rmtree(coordinator["data_directory"])
    cluster.run_command("start")
    expected_counts = [100 if IS_CONTROL else 200] * 3
    counts = [count_rows(cluster, index) for index in range(3)]
    report_result(
        "committed" not in outcomes and counts == expected_counts,
        f"expected no successful statement and the counts {expected_counts}; observed {outcomes} and {counts}",
    )
