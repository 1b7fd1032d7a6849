"""P1, P4, FAIL-8: a restored log is never exact, also if its copy precedes the upgrade from 0.2.0.

As stale_node_confirms_restored_log, but the copy is the one that the upgrade steps recommend, made with `cp -r`.
After the upgrade node 0 fails, a node is added, and 200 rows are acknowledged. The coordinator then starts from the
copy, with node 0. Node 1, which the copy lists and which has the batch, has not started yet.

Expected: no exact answer omits the acknowledged rows.
With the bug, a copy without the `verified` file is not treated as a copy, and node 0 alone confirms it.
--control copies with `cp -a`, whose modification times reveal the copy.
"""

import os
import subprocess
import time

import psycopg
from harness import COHASH, IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

OBSERVATION_SECONDS = 40
EARLIER_RELEASE = os.environ.get("COHASH_FORMAT_2")


def fetch_answer(cluster):
    try:
        with cluster.open_connection() as connection:
            record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
            return record["_answer"], record["count"]
    except psycopg.Error as error:
        return error.sqlstate, None


if not EARLIER_RELEASE:
    report_inconclusive("COHASH_FORMAT_2 must name the bin/cohash of a release with storage format 2")

with start_cluster(2, 8, 1, executable=EARLIER_RELEASE) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
    cluster.run_command("stop")
    data_directory = cluster.list_processes("coordinator")[0]["data_directory"]
    backup_directory = data_directory + ".old"
    subprocess.run(["cp", "-a" if IS_CONTROL else "-r", data_directory, backup_directory], check=True)
    cluster.executable = COHASH
    cluster.run_command("start")
    cluster.run_command("wait")
    coordinator, first_node = cluster.list_processes("coordinator")[0], cluster.list_processes("node")[0]
    cluster.kill_process(first_node)
    cluster.run_command("add-nodes", 1)
    with cluster.open_connection() as connection:
        connection.execute("INSERT INTO sales SELECT id FROM generate_series(1, 200) id")
    cluster.kill_process(coordinator, wipe=True)
    for node in cluster.list_processes("node")[1:]:
        cluster.kill_process(node)
    subprocess.run(["cp", "-a" if IS_CONTROL else "-r", backup_directory, data_directory], check=True)
    cluster.start_process(coordinator, first_node)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while (answer := fetch_answer(cluster))[0] != "exact" and time.monotonic() < deadline:
        time.sleep(0.5)
    report_result(answer[0] != "exact" or answer[1] == 200, f"200 rows were acknowledged; the answer is {answer}")
