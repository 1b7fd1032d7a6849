"""FAIL-4: loads work while two nodes run.

A cluster of two nodes loses one, and its coordinator restarts on a copied directory. The operator adds a node,
decommissions the lost one, and inserts rows as soon as the quorum is back.

Expected: the INSERT commits.
With the bug, it waits 60 s for the decommissioned node and gets 40001.
--control waits until the new node has its replicas.
"""

import contextlib
import shutil
import subprocess
import time

import psycopg
from harness import COHASH, IS_CONTROL, report_result, start_cluster


def execute_with_retries(cluster, sql):
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error), cluster.open_connection() as connection:
            connection.execute(sql)
            return
        time.sleep(0.05)
    raise TimeoutError(f"{sql} did not succeed within 90 s")


with start_cluster(2, 8, 1) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        connection.execute("INSERT INTO sales SELECT generate_series(1, 200)")
    cluster.run_command("wait")
    for process in cluster.list_processes():
        cluster.kill_process(process)
    coordinator = cluster.list_processes("coordinator")[0]
    original_directory = shutil.move(coordinator["data_directory"], cluster.directory.parent / "original")
    subprocess.run(["cp", "-a", original_directory, coordinator["data_directory"]], check=True)
    cluster.start_process(coordinator, cluster.list_processes("node")[0])
    addition = subprocess.Popen([COHASH, "cluster", "add-nodes", "--directory", cluster.directory, "1"])
    try:
        execute_with_retries(cluster, "DECOMMISSION NODE 1")
        execute_with_retries(cluster, "SET cohash.answer_mode = exact; SELECT count(*) FROM sales WHERE id % 2 = 0")
        if IS_CONTROL:
            addition.wait(120)
        with cluster.open_connection() as connection:
            outcome = connection.execute("INSERT INTO sales SELECT generate_series(1, 100)").statusmessage
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {error.diag.message_primary}"
    finally:
        addition.kill()
report_result(outcome == "INSERT 0 100", f"expected INSERT 0 100, got {outcome}")
