"""FAIL-11, FAIL-10: after a decommission, the replicas of each partition are still on different hosts.

Two hosts (127.0.0.1 and 127.0.0.2) run three foreground nodes each, with the default 4,000 partitions. Two
nodes of one host are decommissioned. There is no fault.

Expected: no partition has both replicas on one host. With --control, the cluster has 120 partitions, so
that no node reaches its limit of concurrent moves.
"""
import contextlib
import os
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg
from harness import COHASH, IS_CONTROL, report_inconclusive, report_result

NODE_COUNT, NODES_PER_HOST = 6, 3
PARTITION_COUNT = 120 if IS_CONTROL else 4000


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def start_process(stack, *arguments):
    environment = {**os.environ, "COHASH_PROCESSES_PER_MACHINE": str(NODE_COUNT)}
    process = stack.enter_context(subprocess.Popen([COHASH, *arguments], env=environment))
    stack.callback(process.kill)


def fetch_rows(url, sql):
    with psycopg.connect(url, autocommit=True, connect_timeout=10) as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else []


def wait_for_nodes(url, node_count):
    end_time = time.monotonic() + 120
    while time.monotonic() < end_time:
        with contextlib.suppress(psycopg.Error):
            if (len(fetch_rows(url, "SELECT * FROM cohash.nodes")) == node_count
                    and fetch_rows(url, "SELECT healthy_partition_count FROM cohash.cluster") == [(PARTITION_COUNT,)]):
                return
        time.sleep(1)
    report_inconclusive(f"the cluster did not reach {node_count} healthy nodes")


def count_single_host_partitions(url):
    hosts = dict(fetch_rows(url, "SELECT node_id, host FROM cohash.nodes"))
    return sum(len({hosts[node_id] for node_id in node_ids}) == 1
               for (node_ids,) in fetch_rows(url, "SELECT node_ids FROM cohash.partitions"))


with tempfile.TemporaryDirectory(prefix="cohash-case-") as directory, contextlib.ExitStack() as stack:
    password_file = Path(directory, "admin.password")
    password_file.write_text("secret")
    coordinators_option, sql_port = f"--coordinators=127.0.0.1:{find_free_port()}", find_free_port()
    start_process(stack, "coordinator", "--id=0", coordinators_option, f"--data-directory={directory}/coordinator",
                  f"--sql-port={sql_port}", f"--http-port={find_free_port()}", f"--admin-password-file={password_file}",
                  f"--nodes={NODE_COUNT}", f"--partitions={PARTITION_COUNT}")
    for node_id in range(NODE_COUNT):
        start_process(stack, "node", f"--id={node_id}", coordinators_option,
                      f"--data-directory={directory}/node-{node_id}", f"--host=127.0.0.{1 + node_id // NODES_PER_HOST}")
    url = f"postgresql://admin:secret@127.0.0.1:{sql_port}/cohash"
    wait_for_nodes(url, NODE_COUNT)
    initial_count = count_single_host_partitions(url)
    fetch_rows(url, "DECOMMISSION NODE 4")
    fetch_rows(url, "DECOMMISSION NODE 5")
    wait_for_nodes(url, NODE_COUNT - 2)
    time.sleep(15)  # For any further move.
    final_count = count_single_host_partitions(url)
    print(fetch_rows(url, "SELECT node_ids::text, count(*) FROM cohash.partitions GROUP BY 1 ORDER BY 1"))
report_result(final_count == 0, f"partitions on a single host: {initial_count} before, {final_count} after")
