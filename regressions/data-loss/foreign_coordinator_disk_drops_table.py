"""FAIL-2, FAIL-6, P4: one coordinator that starts on another cluster's disk does not change this cluster.

A staging cluster has loaded and dropped a table `sales`, and has been restarted once. One of the three
coordinators of a production cluster is started on a copy of a staging coordinator's disk. The operator
then empties that directory and starts the coordinator again, as docs/operations.md says.

Expected: the 1,000 rows of production are intact. With --control, the coordinator starts on an empty disk.
"""
import contextlib
import re
import shutil
import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_inconclusive, report_result, start_cluster

CREATE_TABLE = "CREATE TABLE sales (sale_id integer PRIMARY KEY) DISTRIBUTED BY (sale_id)"
ROW_COUNT = 1000


def count_sales(cluster):
    """Returns the count and the label on coordinator 0, or the error."""
    try:
        with cluster.open_connection() as connection:
            record = fetch_records(connection, "SELECT count(*) AS row_count FROM sales WHERE sale_id % 2 >= 0")[0]
            return record["row_count"], record["_answer"]
    except psycopg.Error as error:
        return error.sqlstate, error.diag.message_primary


def read_term(cluster):
    return max(int(re.search(r"term=(\d+)", path.read_text())[1])
               for path in cluster.directory.glob("coordinator-*/raft/*/current/raft-meta"))


@contextlib.contextmanager
def start_cluster_in_first_term():
    """Repeats a start whose first election failed, so that both clusters write their entries in term 1."""
    for _ in range(4):
        with start_cluster(2, 4, 3) as cluster:
            if read_term(cluster) == 1:
                yield cluster
                return
    report_inconclusive("no cluster elected a leader in term 1")


with start_cluster_in_first_term() as staging:
    with staging.open_connection() as connection:
        connection.execute(CREATE_TABLE)
        for sale_id in range(20):
            connection.execute(f"INSERT INTO sales VALUES ({sale_id})")
        connection.execute("DROP TABLE sales")
    for action in ("stop", "start", "stop"):
        staging.run_command(action)
    with start_cluster_in_first_term() as production:
        print(f"terms: staging {read_term(staging)}, production {read_term(production)}")
        with production.open_connection() as connection:
            connection.execute(CREATE_TABLE)
            connection.execute(f"INSERT INTO sales SELECT * FROM generate_series(1, {ROW_COUNT})")
        coordinator = production.list_processes("coordinator")[2]
        production.kill_process(coordinator, wipe=True)
        if not IS_CONTROL:
            shutil.copytree(staging.list_processes("coordinator")[2]["data_directory"], coordinator["data_directory"])
        production.start_process(coordinator)
        end_time = time.monotonic() + 40
        while time.monotonic() < end_time and count_sales(production)[0] != "42P01":
            time.sleep(1)
        print("beside the third coordinator:", count_sales(production))
        with contextlib.suppress(ProcessLookupError):  # A coordinator that refuses the disk has exited.
            production.kill_process(production.list_processes("coordinator")[2])
        shutil.rmtree(coordinator["data_directory"])
        production.run_command("stop")
        production.run_command("start")
        production.run_command("wait", "--timeout", 20, check=False)
        outcome = count_sales(production)
report_result(outcome == (ROW_COUNT, "exact"), f"after emptying the third coordinator: {outcome}")
