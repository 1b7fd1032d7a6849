"""SYS-4, SYS-5 (docs/operations.md, "To remove a coordinator"): queries and loads continue after the leader is dropped.

Of two coordinators, the leader is dropped, as when a single coordinator moves to a new id. The other one is killed just
after it has sent that request to the leader, and is started again. Pauses set this order: the statement waits 5 s for a
paused third coordinator, which was dropped earlier, and the leader is paused for the last second of that wait.

Expected: an INSERT commits within 25 s after the restart.
With the bug, only the leader has the entry with both sets of members. It starts no election, since the new set lacks it,
and it refuses its vote to the other coordinator, whose log is shorter. No restart restores the quorum.
--control kills the coordinator before it has sent the request.
"""

import contextlib
import re
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, execute_statement, report_result
from isolated_cluster import IsolatedCluster, start_isolated_cluster

DROPPED_INDEX = 2
POLL_TIMEOUT_SECONDS = 5
OUTAGE_SECONDS = 5
RECOVERY_SECONDS = 25


def find_leader_index(cluster: IsolatedCluster) -> int:
    """Returns the vote of the latest term. Both of two members must vote for the leader."""
    texts = [path.read_text() for path in cluster.directory.glob("coordinator-[01]/disk/raft/*/current/raft-meta")]
    return max((int(re.search(r"term=(\d+)", text)[1]), int(vote)) for text in texts for vote in re.findall(r"votedFor=(\d)", text))[1]


with start_isolated_cluster(2, 4, 3) as cluster:
    cluster.open_connection().execute("CREATE TABLE sales AS SELECT 1 AS id")
    cluster.open_connection().execute(f"ALTER SYSTEM DROP COORDINATOR {DROPPED_INDEX}")
    time.sleep(3)
    leader_index = find_leader_index(cluster)
    follower_index = 1 - leader_index
    connection = cluster.open_connection(follower_index)
    with cluster.pause_process(DROPPED_INDEX):
        ThreadPoolExecutor().submit(execute_statement, connection, f"ALTER SYSTEM DROP COORDINATOR {leader_index}")
        time.sleep(POLL_TIMEOUT_SECONDS - 0.3)
        with cluster.pause_process(leader_index):
            time.sleep(0 if IS_CONTROL else 0.8)
            cluster.kill_process(follower_index)
        cluster.kill_process(DROPPED_INDEX)
    time.sleep(OUTAGE_SECONDS)
    cluster.start_process(follower_index)
    deadline, outcomes = time.monotonic() + RECOVERY_SECONDS, []
    while "committed" not in outcomes and time.monotonic() < deadline:
        with contextlib.suppress(psycopg.OperationalError), cluster.open_connection(follower_index) as connection:
            outcomes.append(execute_statement(connection, "INSERT INTO sales VALUES (2)"))
        time.sleep(0.3)
    report_result("committed" in outcomes, f"expected a committed INSERT after the restart; observed {outcomes}")
