"""P1, P4, FAIL-8: a restored log is never exact, also if it is a snapshot from before a node was added.

Node 0 of two fails, a node is added, and 200 rows are acknowledged. The coordinator's disk then returns to its earlier
content, as with a snapshot of its file system: unchanged files keep their change times. Only node 0 starts with it.

Expected: no exact answer omits the acknowledged rows.
With the bug, the coordinator takes this for a restart of two nodes, in which node 0 alone confirms the log.
--control keeps node 0 running during the load.
"""

import contextlib
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, fetch_records, pause_processes, report_inconclusive, report_result, start_cluster

STARTUP_TIMEOUT_SECONDS = 120
OBSERVATION_SECONDS = 8


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def restore_files(directory, contents):
    current_contents = read_files(directory)
    for path in current_contents.keys() - contents.keys():
        path.unlink()
    for path, content in contents.items():
        if current_contents.get(path) != content:
            path.write_bytes(content)


def wait_for_any_node(cluster):
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error), cluster.open_connection() as connection:
            if any(record["reachable"] for record in fetch_records(connection, "SELECT * FROM cohash.nodes")):
                return
        time.sleep(0.5)
    report_inconclusive(f"no node was reachable within {STARTUP_TIMEOUT_SECONDS} s")


def fetch_answer(cluster):
    try:
        with cluster.open_connection() as connection:
            record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
            return record["_answer"], record["count"]
    except psycopg.Error as error:
        return error.sqlstate, None


with start_cluster(2, 8, 1) as cluster:
    coordinator, first_node = cluster.list_processes("coordinator")[0], cluster.list_processes("node")[0]
    raft_directory = Path(coordinator["data_directory"]) / "raft"
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        cluster.run_command("wait")
        if not IS_CONTROL:
            cluster.kill_process(first_node)
        with pause_processes([coordinator]):
            contents = read_files(raft_directory)
        cluster.run_command("add-nodes", 1)
        connection.execute("INSERT INTO sales SELECT id FROM generate_series(1, 200) id")
    cluster.kill_process(coordinator)
    for node in cluster.list_processes("node")[0 if IS_CONTROL else 1 :]:
        cluster.kill_process(node)
    restore_files(raft_directory, contents)
    cluster.start_process(coordinator, first_node)
    wait_for_any_node(cluster)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while (answer := fetch_answer(cluster))[0] != "exact" and time.monotonic() < deadline:
        time.sleep(0.5)
    report_result(answer[0] != "exact" or answer[1] == 200, f"200 rows were acknowledged; the answer is {answer}")
