"""MON-1, FAIL-6: monitoring shows a coordinator that has left the quorum because its disk is full.

A file size limit of 0 bytes stands for the full disk, so the coordinator cannot write its error log either.

Expected: two of three coordinators count as reachable, and the loss of a zone is not survivable, until it restarts.
--control kills the coordinator instead.
"""

import resource
import time

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

TIMEOUT_SECONDS = 60
HEALTH_QUERY = "SELECT reachable_coordinator_count, zone_loss_survivable FROM cohash.cluster"


def wait_for_health(connection: psycopg.Connection, expected: tuple[int, bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (actual := connection.execute(HEALTH_QUERY).fetchone()) != expected:
        if time.monotonic() > deadline:
            report_result(False, f"{HEALTH_QUERY}: {actual=}, {expected=}")
        time.sleep(0.2)


with start_cluster(3, 3, 3, "--zones", 3) as cluster, cluster.open_connection() as connection:
    wait_for_health(connection, (3, True))
    coordinator = cluster.list_processes("coordinator")[1]
    if IS_CONTROL:
        cluster.kill_process(coordinator)
    else:
        resource.prlimit(coordinator["pid"], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
    wait_for_health(connection, (2, False))
    if not IS_CONTROL:
        cluster.kill_process(coordinator)
    cluster.start_process(coordinator)
    wait_for_health(connection, (3, True))
report_result(True, "the coordinator counted as unreachable until its restart")
