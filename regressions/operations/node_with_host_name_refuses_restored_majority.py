"""SYS-3: a node rejoins a majority of its coordinators, which have the same addresses, disks and logs.

Trigger: the nodes list three coordinators by host name, and those list themselves by IP address. All three stop. Two restart
without their file `coordinators`, as from copies of their disks that release 0.4.0 wrote, and the third stays down.

Expected: the cluster is healthy again within 25 s. With the bug, the nodes refuse both coordinators, since the host name of
the third matches no listed address and does not respond. --control gives the nodes the IP addresses.
"""

from harness import IS_CONTROL, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

TIMEOUT_SECONDS = 25
HOST = "127.0.0.1" if IS_CONTROL else "localhost"

with start_isolated_cluster(2, 4, 3) as cluster:
    addresses = ",".join(f"{HOST}:{port}" for port in cluster.coordinator_ports)
    for index in cluster.nodes:
        cluster.kill_process(index)
        cluster.start_process(index, addresses)
        if not cluster.wait_until_healthy():
            report_inconclusive(f"node process {index} did not rejoin with --coordinators={addresses}")
    for index in cluster.coordinators:
        cluster.kill_process(index)
    majority = cluster.coordinators[:2]
    for index in majority:
        (cluster.get_directory(index) / "coordinators").unlink(missing_ok=True)
        cluster.start_process(index)
    is_healthy = cluster.wait_until_healthy(TIMEOUT_SECONDS, majority)
report_result(is_healthy, f"expected a healthy cluster within {TIMEOUT_SECONDS} s; observed healthy: {is_healthy}")
