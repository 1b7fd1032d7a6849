"""P4: INSERT ... WHERE NOT EXISTS is acknowledged only when the rows that it omits are on two nodes.

An insertion commits while one of two nodes is destroyed, as in acknowledged_batch_has_one_copy.py, and so is not
acknowledged. The client retries it with WHERE NOT EXISTS, without a batch id.

Expected: the retry is not acknowledged while only one node exists. With the bug, it reads the row, omits it and succeeds.
--control loses the node before the first attempt.
"""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, list_staged_files, pause_processes, report_inconclusive, report_result, start_cluster

INSERT_SQL = "INSERT INTO sales VALUES (100)"
RETRY_SQL = "INSERT INTO sales SELECT 100 WHERE NOT EXISTS (SELECT 1 FROM sales WHERE id = 100)"


def is_row_visible(cluster):
    with cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s") as connection:
        return connection.execute("SELECT id FROM sales WHERE id = 100").fetchall() == [(100,)]


with ThreadPoolExecutor(2) as executor, start_cluster(2, 4) as cluster:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY) DISTRIBUTED BY (id)")
    for key in range(20):
        connection.execute(f"INSERT INTO sales VALUES ({key})")
    lost_node, slow_node = cluster.list_processes("node")
    previous_files = list_staged_files(lost_node)
    if IS_CONTROL:
        cluster.kill_process(lost_node, wipe=True)
    with pause_processes([slow_node]):
        insertion = executor.submit(connection.execute, INSERT_SQL)
        if not IS_CONTROL:
            deadline = time.monotonic() + 5
            while not list_staged_files(lost_node) - previous_files and time.monotonic() < deadline:
                time.sleep(0.001)
            time.sleep(0.1)
            os.kill(lost_node["pid"], signal.SIGKILL)
            shutil.rmtree(lost_node["data_directory"], ignore_errors=True)
    wait([insertion], timeout=4)
    if not IS_CONTROL and not is_row_visible(cluster):
        report_inconclusive("the first insertion did not commit")
    retry = executor.submit(cluster.open_connection().execute, RETRY_SQL)
    wait([retry], timeout=6)
    is_acknowledged = retry.done() and retry.exception() is None
    report_result(not is_acknowledged, f"acknowledged while only one node had a disk: {is_acknowledged}")
