"""ZONE-6 (docs/operations.md): zone_loss_survivable says whether the cluster would survive the loss of any one zone at this moment.

Three zones each have one coordinator and one node, with three replicas. The disk of one node is full, and batches commit on the other
two. The node and the coordinator of another zone are then killed.

Expected: zone_loss_survivable is false before the failure, or a batch is acknowledged after it.
With the bug, the view counts the full node as a witness and as a second zone. It says true, and every batch then fails.
--control leaves the disk with free space.
"""

import contextlib
import os
import shutil
import subprocess
import time

from harness import IS_CONTROL, execute_statement, fetch_records, report_inconclusive, report_result, start_cluster
from isolated_cluster import enter_network_namespace


def read_survivability(connection):
    return connection.execute(
        "SELECT zone_loss_survivable, zone_loss_risk, healthy_partition_count FROM cohash.cluster"
    ).fetchone()


enter_network_namespace()
with (
    start_cluster(3, 6, 3, "--zones", 3, "--replication-factor", 3, "--max-heap", 512) as cluster,
    contextlib.ExitStack() as cleanup,
):
    full_node = cluster.list_processes("node")[2]
    cluster.kill_process(full_node)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", full_node["data_directory"]], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", full_node["data_directory"]])
    cluster.start_process(full_node)
    connection = cluster.open_connection(1)
    connection.execute("CREATE TABLE sales (id bigint PRIMARY KEY) DISTRIBUTED BY (id)")
    connection.execute("INSERT INTO sales SELECT n FROM generate_series(1, 100) n")
    cluster.run_command("wait")
    deadline = time.monotonic() + 30
    while not read_survivability(connection)[0]:
        if time.monotonic() > deadline:
            report_inconclusive(f"the healthy cluster reports {read_survivability(connection)}")
        time.sleep(0.5)

    if not IS_CONTROL:
        with open(f"{full_node['data_directory']}/filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(full_node["data_directory"]).free)
    for batch_index in range(1, 6):
        connection.execute(f"INSERT INTO sales SELECT n + {100 * batch_index} FROM generate_series(1, 100) n")
        time.sleep(2)
    is_survivable, risk, healthy_count = read_survivability(connection)
    print(
        f"before the failure: zone_loss_survivable={is_survivable}, zone_loss_risk={risk}, healthy_partition_count={healthy_count}"
    )
    if not is_survivable:
        report_result(not IS_CONTROL, f"expected zone_loss_survivable to be {IS_CONTROL}; observed {is_survivable}")

    zones = [
        record["zone"]
        for view in ("nodes", "coordinators")
        for record in fetch_records(connection, f"SELECT * FROM cohash.{view}")
    ]
    if zones[0] != zones[3] or len(set(zones)) != 3:
        report_inconclusive(f"node 0 and coordinator 0 are not the processes of one zone: {zones}")
    cluster.kill_process(cluster.list_processes("node")[0])
    cluster.kill_process(cluster.list_processes("coordinator")[0])
    time.sleep(6)
    outcome = execute_statement(connection, "INSERT INTO sales SELECT n + 1000 FROM generate_series(1, 100) n")
    report_result(
        outcome == "committed",
        f"zone_loss_survivable was true, so a batch was expected to commit without {zones[0]}; observed {outcome}",
    )
