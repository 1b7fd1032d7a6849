"""FAIL-10a: a decommissioned node leaves about 10 s after its last replica has moved.

Another trigger of decommission_of_last_node_in_zone_hangs.py. Node 0 is in zone a, nodes 1 to 4 in b, and nodes 5 to 7 in c.
Node 0 is down. The operator decommissions a node of zone c that shares no partition with it. The cluster has a replicated
table, which six other running nodes in two zones have.

Expected: the node leaves. With the bug, it asks only nodes 0 to 4 for that table, and never deletes its own copy.
--control keeps node 0 running.
"""

import contextlib
import subprocess
import time
from pathlib import Path

from harness import COHASH, IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

ZONES = "abbbbccc"
TIMEOUT_SECONDS = 90


def read_zones(connection):
    records = fetch_records(connection, "SELECT * FROM cohash.nodes ORDER BY node_id")
    return "".join(record["zone"] or "-" for record in records)


def read_placement(connection):
    return [row[0] for row in connection.execute("SELECT node_ids FROM cohash.partitions")]


def wait_for_zones(connection, expected_zones):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (zones := read_zones(connection)) != expected_zones and time.monotonic() < deadline:
        time.sleep(0.5)
    return zones


with start_cluster(len(ZONES), 8, 1, "--max-heap", 300) as cluster, contextlib.ExitStack() as stack:
    log = stack.enter_context((cluster.directory / "restarted-nodes.log").open("w"))
    processes = []
    for node, zone in zip(cluster.list_processes("node"), ZONES):
        arguments = Path(f"/proc/{node['pid']}/cmdline").read_text().rstrip("\0").split("\0")
        cluster.kill_process(node)
        command = [COHASH, *arguments[arguments.index("node") :], f"--zone={zone}"]
        process = subprocess.Popen(command, stdout=log, stderr=log)
        processes.append(process)
        stack.callback(process.wait)
        stack.callback(process.kill)
    connection = cluster.open_connection()
    connection.execute("SET cohash.deadline = '10s'")
    if (zones := wait_for_zones(connection, ZONES)) != ZONES:
        report_inconclusive(f"the zones are {zones}")
    connection.execute("CREATE TABLE regions (id integer PRIMARY KEY) DISTRIBUTED REPLICATED")
    connection.execute("INSERT INTO regions VALUES (1)")
    deadline, placement, stable_since = time.monotonic() + TIMEOUT_SECONDS, None, 0
    while placement is None or time.monotonic() - stable_since < 8:
        if time.monotonic() > deadline:
            report_inconclusive("the placement kept changing")
        if (latest := read_placement(connection)) != placement:
            placement, stable_since = latest, time.monotonic()
        time.sleep(0.5)
    leaving_id = next(
        node_id for node_id in (7, 6, 5) if not any(node_id in node_ids and 0 in node_ids for node_ids in placement)
    )
    if not IS_CONTROL:
        processes[0].kill()
        time.sleep(3)
    connection.execute(f"DECOMMISSION NODE {leaving_id}")
    zones = wait_for_zones(connection, ZONES[:-1])
    report_result(
        zones == ZONES[:-1],
        f"expected: node {leaving_id} leaves; observed the zones {zones}, with the placement {read_placement(connection)}",
    )
