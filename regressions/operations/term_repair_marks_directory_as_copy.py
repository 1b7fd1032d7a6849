"""FAIL-1, FAIL-6: coordinators on their original directories regain the quorum with one node of three down.

The coordinators' disks are full during an election, as in full_disk_empties_raft_meta. With space again, they start,
and restart once more before the nodes are up. Two of the three nodes then start.

Expected, as at 743e718e: exact answers.
With the bug, the repair of raft-meta recreates the caught-up marker, so the second start treats the directory as a copy.
--control leaves the disks writable.
"""

import resource
import time
from contextlib import suppress

import psycopg
from harness import IS_CONTROL, fetch_records, pause_processes, report_inconclusive, report_result, start_cluster

TIMEOUT_SECONDS = 90


def wait_for_answer(cluster, is_expected):
    """Returns the first expected label or SQLSTATE of a count, or the last one."""
    answer, deadline = None, time.monotonic() + TIMEOUT_SECONDS
    while not is_expected(answer) and time.monotonic() < deadline:
        time.sleep(0.5)
        with suppress(psycopg.Error), cluster.open_connection() as connection:
            try:
                answer = fetch_records(connection, "SELECT count(*) FROM sales WHERE id % 2 = 0")[0]["_answer"]
            except psycopg.Error as error:
                answer = error.sqlstate
    return answer


with start_cluster(3, 4, 3) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        connection.execute("INSERT INTO sales SELECT * FROM generate_series(1, 200)")
    time.sleep(3)
    coordinators, nodes = cluster.list_processes("coordinator"), cluster.list_processes("node")
    if not IS_CONTROL:
        for coordinator in coordinators:
            resource.prlimit(coordinator["pid"], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    for coordinator in coordinators:
        with pause_processes([coordinator]):
            time.sleep(4)
    time.sleep(3)
    cluster.run_command("stop")
    sizes = [path.stat().st_size for path in sorted(cluster.directory.glob("coordinator-*/raft/*/current/raft-meta"))]
    if not IS_CONTROL and sizes.count(0) < 2:
        report_inconclusive(f"raft-meta has {sizes} bytes")
    cluster.start_process(*coordinators)
    wait_for_answer(cluster, lambda answer: answer is not None)
    time.sleep(5)
    cluster.run_command("stop")
    cluster.start_process(*coordinators, *nodes[:2])
    answer = wait_for_answer(cluster, lambda answer: answer == "exact")
    if answer != "exact":
        print(
            "sizes of verified:",
            [path.stat().st_size for path in cluster.directory.glob("coordinator-*/raft/*/verified")],
        )
        cluster.start_process(nodes[2])
        print("with all nodes:", wait_for_answer(cluster, lambda answer: answer == "exact"))
report_result(answer == "exact", f"raft-meta had {sizes} bytes; with two of three nodes the answer is {answer}")
