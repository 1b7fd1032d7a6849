"""FAIL-1, FAIL-6: coordinators on their original directories regain the quorum with one node of three down.

The coordinators' disks are full during an election, as in full_disk_empties_raft_meta. With space again, they start,
and restart once more before the nodes are up. The three nodes then start, since restarted nodes confirm the log only
together. One is killed, and the coordinators restart again.

Expected: exact answers, both with all nodes and with the two that have kept running.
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
    cluster.start_process(*coordinators, *nodes)
    answers = [wait_for_answer(cluster, lambda answer: answer == "exact")]
    cluster.run_command("wait")
    with cluster.open_connection() as connection:
        connection.execute("INSERT INTO sales VALUES (201)")
    for process in [cluster.list_processes("node")[2], *cluster.list_processes("coordinator")]:
        cluster.kill_process(process)
    cluster.start_process(*coordinators)
    answers.append(wait_for_answer(cluster, lambda answer: answer == "exact"))
report_result(
    answers == ["exact", "exact"], f"raft-meta had {sizes} bytes; with three and two nodes the answers are {answers}"
)
