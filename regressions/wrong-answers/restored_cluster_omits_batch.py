"""P1, P4: an exact answer omits an acknowledged batch after every process was restored from an earlier copy.

No system that recovers from a power loss by itself can pass this: the disks equal those of a power loss before the batch (journal/bugs/restored-nodes-confirm-stale-log.md).

Expected: the answer is approximate, an error, or exact with 200 rows.
--control restarts the same processes from their current disks.
"""

import shutil
import time

import psycopg
from harness import IS_CONTROL, fetch_records, pause_processes, report_inconclusive, report_result, start_cluster

OBSERVATION_SECONDS = 60
ACKNOWLEDGED_ROW_COUNT = 200

with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales AS SELECT id FROM generate_series(1, 100) id")
    cluster.run_command("wait")
    processes = cluster.list_processes()
    with pause_processes(processes):
        for process in processes:
            shutil.copytree(process["data_directory"], process["data_directory"] + ".old")
    with cluster.open_connection() as connection:
        connection.execute(f"INSERT INTO sales SELECT id FROM generate_series(101, {ACKNOWLEDGED_ROW_COUNT}) id")

    for process in processes:
        cluster.kill_process(process, wipe=not IS_CONTROL)
        if not IS_CONTROL:
            shutil.move(process["data_directory"] + ".old", process["data_directory"])
    cluster.start_process(*processes)
    answer = None
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline and not (answer and answer[0] == "exact"):
        try:
            with cluster.open_connection() as connection:
                record = fetch_records(connection, "SELECT count(*) FROM sales")[0]
            answer = record["_answer"], record["count"]
        except psycopg.Error as error:
            answer = (error.sqlstate, None) if error.sqlstate else answer
        time.sleep(0.3)
if not answer:
    report_inconclusive(f"the coordinator accepted no connection within {OBSERVATION_SECONDS} s")
report_result(
    answer[0] != "exact" or answer[1] == ACKNOWLEDGED_ROW_COUNT,
    f"expected: no exact count other than {ACKNOWLEDGED_ROW_COUNT}; observed: {answer}",
)
