"""P1, P4, FAIL-8: a restored coordinator is never exact, also if its files show no sign of a copy.

Two nodes acknowledge 200 rows. The coordinator's disk then returns to its earlier content, as with a snapshot of
its file system: unchanged files keep their change times. Both nodes start with empty directories.

Expected: no exact answer omits the acknowledged rows.
With the bug, the coordinator takes this for a restart after which both disks were lost, and accepts its log.
--control keeps the coordinator's disk.
"""

import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, fetch_records, pause_processes, report_inconclusive, report_result, start_cluster

STARTUP_TIMEOUT_SECONDS = 120
OBSERVATION_SECONDS = 20


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def restore_files(directory, contents):
    current_contents = read_files(directory)
    for path in current_contents.keys() - contents.keys():
        path.unlink()
    for path, content in contents.items():
        if current_contents.get(path) != content:
            path.write_bytes(content)


def wait_for_nodes(cluster):
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            with cluster.open_connection() as connection:
                if all(record["reachable"] for record in fetch_records(connection, "SELECT * FROM cohash.nodes")):
                    return
        except psycopg.Error:
            pass
        time.sleep(0.5)
    report_inconclusive(f"the nodes were not reachable within {STARTUP_TIMEOUT_SECONDS} s")


def fetch_answer(cluster):
    try:
        with cluster.open_connection() as connection:
            record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
            return record["_answer"], record["count"]
    except psycopg.Error as error:
        return error.sqlstate, None


with start_cluster(2, 8, 1) as cluster:
    coordinator, nodes = cluster.list_processes("coordinator")[0], cluster.list_processes("node")
    raft_directory = Path(coordinator["data_directory"]) / "raft"
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        with pause_processes([coordinator]):
            contents = read_files(raft_directory)
        connection.execute("INSERT INTO sales SELECT id FROM generate_series(1, 200) id")
    cluster.kill_process(coordinator)
    for node in nodes:
        cluster.kill_process(node, wipe=True)
    if not IS_CONTROL:
        restore_files(raft_directory, contents)
    cluster.start_process(coordinator, *nodes)
    wait_for_nodes(cluster)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while (answer := fetch_answer(cluster))[0] != "exact" and time.monotonic() < deadline:
        time.sleep(0.5)
    report_result(answer[0] != "exact" or answer[1] == 200, f"200 rows were acknowledged; the answer is {answer}")
