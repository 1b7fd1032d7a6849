"""P1, P4: an exact answer omits a batch that was acknowledged after ACCEPT METADATA.

Promise (README.md, promise 4; docs/guarantees.md): an exact answer includes every acknowledged load, and a coordinator with an
outdated log gives no exact answer. README.md lists this case under Limits.

Trigger: while three of five nodes are down, the operator runs ACCEPT METADATA, and a batch is acknowledged. The coordinator
then starts from an earlier copy, with only those three nodes. No node's disk is restored or erased.

Expected: the batch is not acknowledged, or each answer is approximate, an error, or exact with 2 rows.
--control keeps all nodes running until the batch is acknowledged.
"""

import shutil
import time

import psycopg
from harness import (
    IS_CONTROL,
    execute_statement,
    fetch_records,
    pause_processes,
    report_inconclusive,
    report_result,
    start_cluster,
)

STARTUP_TIMEOUT_SECONDS = 90
OBSERVATION_SECONDS = 15


def fetch_answer(cluster):
    """Returns the label and the count, or the SQLSTATE and None. Returns None if the coordinator accepts no connection."""
    try:
        connection = cluster.open_connection()
    except psycopg.Error:
        return None
    with connection:
        try:
            record = fetch_records(connection, "SELECT count(*) FROM prices")[0]
            return record["_answer"], record["count"]
        except psycopg.Error as error:
            return error.sqlstate, None


with start_cluster(5, 5, 1, "--max-heap", 1024) as cluster:
    coordinator, nodes = cluster.list_processes("coordinator")[0], cluster.list_processes("node")
    copy_directory = coordinator["data_directory"] + ".old"
    absent_node_count = 0 if IS_CONTROL else 3
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE prices (id integer) DISTRIBUTED REPLICATED")
        connection.execute("INSERT INTO prices VALUES (1)")
        cluster.run_command("wait")
        with pause_processes([coordinator]):
            shutil.copytree(coordinator["data_directory"], copy_directory)
        for node in nodes[:absent_node_count]:
            cluster.kill_process(node)
        outcomes = [execute_statement(connection, sql) for sql in ("ACCEPT METADATA", "INSERT INTO prices VALUES (2)")]
    if outcomes[-1] != "committed":
        report_result(
            True, f"expected: no exact answer without an acknowledged batch; observed: the batch got {outcomes}"
        )

    cluster.kill_process(coordinator, wipe=True)
    for node in nodes[absent_node_count:]:
        cluster.kill_process(node)
    shutil.move(copy_directory, coordinator["data_directory"])
    cluster.start_process(coordinator, *nodes[:3])
    answers = set()
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        if answer := fetch_answer(cluster):
            deadline = deadline if answers else time.monotonic() + OBSERVATION_SECONDS
            answers.add(answer)
        time.sleep(0.3)
if not answers:
    report_inconclusive(f"the coordinator accepted no connection within {STARTUP_TIMEOUT_SECONDS} s")
report_result(
    all(label != "exact" or count == 2 for label, count in answers),
    f"expected: no exact count other than 2; observed: {sorted(answers, key=str)}",
)
