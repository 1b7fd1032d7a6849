"""SYS-3: a node rejoins its coordinator, which has the same address, disk and log.

Trigger: the nodes list the only coordinator by host name, and it lists itself by IP address. It restarts without its file
`coordinators`, as from a copy of its disk that release 0.4.0 wrote, or with a corrupt file.

Expected: the cluster is healthy again within 25 s. With the bug, the nodes refuse the coordinator's new directory id, also
after their restart. --control gives the nodes the IP address.
"""

from harness import IS_CONTROL, report_inconclusive, report_result
from isolated_cluster import FIRST_RPC_PORT, start_isolated_cluster

TIMEOUT_SECONDS = 25
NODE_LIST = f"{'127.0.0.1' if IS_CONTROL else 'localhost'}:{FIRST_RPC_PORT}"

with start_isolated_cluster(2, 4, 1) as cluster:
    for index in cluster.nodes:
        cluster.kill_process(index)
        cluster.start_process(index, NODE_LIST)
        if not cluster.wait_until_healthy():
            report_inconclusive(f"node process {index} did not rejoin with --coordinators={NODE_LIST}")
    cluster.kill_process(0)
    (cluster.get_directory(0) / "coordinators").unlink(missing_ok=True)
    cluster.start_process(0)
    is_healthy = cluster.wait_until_healthy(TIMEOUT_SECONDS)
report_result(is_healthy, f"expected a healthy cluster within {TIMEOUT_SECONDS} s; observed healthy: {is_healthy}")
