"""P3: a query is answered whenever 1% of the partitions respond.

Two of three coordinators are down. Both nodes then restart with intact disks, each on a new port, as nodes without
`--port` do.

Expected: the remaining coordinator answers, with the reason `no quorum`.
With the bug, a new address is known only through a log entry, so it fails with 53000 until the quorum is back.
Control: the nodes do not restart.
"""

import subprocess
import time
from contextlib import suppress

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster


def is_listening(process):
    sockets = subprocess.run(["ss", "--listening", "--tcp", "--processes"], capture_output=True, text=True, check=True)
    return f"pid={process['pid']}," in sockets.stdout


with start_cluster(2, 4, 3) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer) DISTRIBUTED BY (id)")
    connection.execute("INSERT INTO sales SELECT id, 1 FROM generate_series(1, 100) id")
    connection.execute("SET cohash.deadline = '30s'; SELECT count(*) FROM sales WHERE amount = 1")
    time.sleep(2)
    for coordinator in cluster.list_processes("coordinator")[1:]:
        cluster.kill_process(coordinator)
    if not IS_CONTROL:
        nodes = cluster.list_processes("node")
        for node in nodes:
            cluster.kill_process(node)
        with suppress(subprocess.TimeoutExpired):
            cluster.run_command("start-process", *(node["id"] for node in nodes), timeout=15, check=False)
    start_deadline = time.monotonic() + 60
    while not all(map(is_listening, cluster.list_processes("node"))):
        if time.monotonic() > start_deadline:
            report_inconclusive("the nodes did not start")
        time.sleep(0.5)
    connection.execute("SET cohash.deadline = '3s'")
    for _ in range(8):
        try:
            outcome = fetch_records(connection, "SELECT count(*) FROM sales WHERE amount = 1")[0]["_answer"]
            break
        except psycopg.errors.InsufficientResources as error:
            outcome = error.diag.message_primary
            time.sleep(1)
report_result(outcome == "approximate", outcome)
