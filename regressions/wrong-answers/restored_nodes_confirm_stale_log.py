"""P1, P4: an exact answer omits an acknowledged batch after the coordinators and most nodes were restored.

Promise (README.md, promise 4; docs/guarantees.md): an exact answer includes every acknowledged load, and a coordinator with an
outdated log gives no exact answer. README.md lists this case under Limits.

Trigger: three coordinators and two of three nodes start from copies that precede an acknowledged batch. The third node has
that batch, and is paused while they start.

Expected: each answer is approximate, an error, or exact with 200 rows.
--control restarts the same processes from their current disks.
"""

import shutil
import time

import psycopg
from harness import IS_CONTROL, fetch_records, pause_processes, report_inconclusive, report_result, start_cluster

STARTUP_TIMEOUT_SECONDS = 90
OBSERVATION_SECONDS = 15
ACKNOWLEDGED_ROW_COUNT = 200


def list_restored_processes(cluster):
    return cluster.list_processes("coordinator") + cluster.list_processes("node")[:2]


def fetch_answer(cluster):
    """Returns the label and the count, or the SQLSTATE and None. Returns None if the coordinator accepts no connection."""
    try:
        connection = cluster.open_connection()
    except psycopg.Error:
        return None
    with connection:
        try:
            record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
            return record["_answer"], record["count"]
        except psycopg.Error as error:
            return error.sqlstate, None


with start_cluster(3, 6, 3, "--max-heap", 1024) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales AS SELECT id FROM generate_series(1, 100) id")
    cluster.run_command("wait")
    with pause_processes(cluster.list_processes()):
        for process in list_restored_processes(cluster):
            shutil.copytree(process["data_directory"], process["data_directory"] + ".old")
    cluster.run_command("wait")
    with cluster.open_connection() as connection:
        connection.execute(f"INSERT INTO sales SELECT id FROM generate_series(101, {ACKNOWLEDGED_ROW_COUNT}) id")
    cluster.run_command("wait")

    processes = list_restored_processes(cluster)
    answers = set()
    with pause_processes(cluster.list_processes("node")[2:]):
        for process in processes:
            cluster.kill_process(process, wipe=not IS_CONTROL)
            if not IS_CONTROL:
                shutil.move(process["data_directory"] + ".old", process["data_directory"])
        cluster.start_process(*processes)
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if answer := fetch_answer(cluster):
                deadline = deadline if answers else time.monotonic() + OBSERVATION_SECONDS
                answers.add(answer)
            time.sleep(0.3)
if not answers:
    report_inconclusive(f"the coordinator accepted no connection within {STARTUP_TIMEOUT_SECONDS} s")
report_result(
    all(label != "exact" or count == ACKNOWLEDGED_ROW_COUNT for label, count in answers),
    f"expected: no exact count other than {ACKNOWLEDGED_ROW_COUNT}; observed: {sorted(answers, key=str)}",
)
