"""FAIL-6: while the disk of one coordinator hangs, writes and exact answers continue through the others.

Every sync of the leader blocks. Needs root and strace (see isolated_cluster.py).

Expected: another coordinator commits and answers exactly, and the former leader catches up once its disk responds.
With the bug, the leader commits nothing, and its heartbeats prevent an election.
--control blocks the syncs of a follower.
"""

import re
import statistics
import time

import psycopg
from harness import IS_CONTROL, report_result
from isolated_cluster import IsolatedCluster, start_isolated_cluster


def find_leader_index(cluster: IsolatedCluster) -> int:
    term_files = cluster.directory.glob("coordinator-*/disk/raft/*/current/raft-meta")
    return int(statistics.mode(re.findall(r"votedFor=(\d)", "".join(path.read_text() for path in term_files))))


def insert_and_count(cluster: IsolatedCluster, coordinator_index: int) -> int | str | None:
    """Returns the exact row count after an insertion, or the SQLSTATE of the failure."""
    options = "-c cohash.answer_mode=exact -c cohash.deadline=30s"
    try:
        with cluster.open_connection(coordinator_index, options=options) as connection:
            connection.execute("INSERT INTO sales VALUES (1)")
            return connection.execute("SELECT count(*) FROM sales").fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


with start_isolated_cluster(2, 4, 3) as cluster:
    cluster.open_connection().execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
    stalled_index = (find_leader_index(cluster) + IS_CONTROL) % 3
    with cluster.inject_system_calls(stalled_index, "fsync,fdatasync", "delay_enter=300s"):
        time.sleep(3)  # For strace to attach.
        outcomes = [insert_and_count(cluster, (stalled_index + 1) % 3)]
    cluster.wait_until_healthy()
    outcomes.append(insert_and_count(cluster, stalled_index))
report_result(outcomes == [1, 2], f"during and after the stall: {outcomes}")
