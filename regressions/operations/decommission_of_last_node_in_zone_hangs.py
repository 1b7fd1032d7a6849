"""docs/operations.md: a decommissioned node deletes its rows, and leaves about 10 s after its last replica has moved.

All nodes are healthy. The first four are in one zone, one is in a second, and the operator decommissions the only node
of a third. The cluster has a replicated table.

Expected: the node leaves. With the bug, it asks only the first four nodes for their copies of the replicated tables,
finds them in one zone, and never deletes its own.
--control gives the second zone to node 0 instead of node 4.
"""

import contextlib
import subprocess
import time
from pathlib import Path

from harness import COHASH, IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

ZONES = "baaaac" if IS_CONTROL else "aaaabc"
LEAVING_NODE_ID = 5
TIMEOUT_SECONDS = 90


def read_zones(connection):
    records = fetch_records(connection, "SELECT * FROM cohash.nodes ORDER BY node_id")
    return "".join(record["zone"] or "-" for record in records)


def wait_for_zones(connection, expected_zones):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (zones := read_zones(connection)) != expected_zones and time.monotonic() < deadline:
        time.sleep(0.5)
    return zones


with start_cluster(len(ZONES), 6, 1, "--max-heap", 300) as cluster, contextlib.ExitStack() as stack:
    log = stack.enter_context((cluster.directory / "restarted-nodes.log").open("w"))
    for node, zone in zip(cluster.list_processes("node"), ZONES):
        arguments = Path(f"/proc/{node['pid']}/cmdline").read_text().rstrip("\0").split("\0")
        cluster.kill_process(node)
        command = [COHASH, *arguments[arguments.index("node") :], f"--zone={zone}"]
        process = subprocess.Popen(command, stdout=log, stderr=log)
        stack.callback(process.wait)
        stack.callback(process.kill)
    connection = cluster.open_connection()
    connection.execute("SET cohash.deadline = '10s'")
    if (zones := wait_for_zones(connection, ZONES)) != ZONES:
        report_inconclusive(f"the zones are {zones}")
    connection.execute("CREATE TABLE regions (id integer PRIMARY KEY) DISTRIBUTED REPLICATED")
    connection.execute("INSERT INTO regions VALUES (1)")
    connection.execute(f"DECOMMISSION NODE {LEAVING_NODE_ID}")
    zones = wait_for_zones(connection, ZONES[:-1])
    placement = [row[0] for row in connection.execute("SELECT node_ids FROM cohash.partitions")]
    report_result(
        zones == ZONES[:-1], f"expected the zones {ZONES[:-1]}; observed {zones}, with the placement {placement}"
    )
