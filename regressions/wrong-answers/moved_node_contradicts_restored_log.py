"""P1, P4: a running node contradicts a restored log that has an earlier address for it.

The coordinator and two of three nodes start from copies that precede an acknowledged batch.
The third node keeps running, on a port that it got after the copies were made.

Expected: no exact answer omits the batch.
With the bug, the node registers only after 15 to 30 s, and the restored nodes confirm the log before that.
--control restores nothing.
"""
import shutil
import time

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

STARTUP_TIMEOUT_SECONDS = 180
OBSERVATION_SECONDS = 20


def fetch_answer(cluster):
    try:
        with cluster.open_connection() as connection:
            record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
            return record["_answer"], record["count"]
    except psycopg.Error as error:
        return error.sqlstate, None


def list_restored_processes(cluster):
    return cluster.list_processes("coordinator") + cluster.list_processes("node")[:2]


with start_cluster(3, 6) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales AS SELECT id FROM generate_series(1, 100) id")
    cluster.run_command("wait")
    cluster.run_command("stop")
    for process in list_restored_processes(cluster):
        shutil.copytree(process["data_directory"], process["data_directory"] + ".old")
    cluster.run_command("start")
    with cluster.open_connection() as connection:
        connection.execute("INSERT INTO sales SELECT id FROM generate_series(101, 200) id")
    cluster.run_command("wait")
    processes = list_restored_processes(cluster)
    for process in processes:
        cluster.kill_process(process, wipe=not IS_CONTROL)
        if not IS_CONTROL:
            shutil.move(process["data_directory"] + ".old", process["data_directory"])
    cluster.start_process(*processes)
    # start-process returns before the coordinator accepts connections.
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while (first_answer := fetch_answer(cluster))[1] is None and time.monotonic() < deadline:
        time.sleep(0.05)
    answers = {first_answer}
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        answers.add(fetch_answer(cluster))
        time.sleep(0.2)
report_result(
    ("exact", 100) not in answers and any(count is not None for _, count in answers),
    f"200 rows were acknowledged; the answers are {answers}",
)
