"""docs/operations.md, "Checking health": `cohash.cluster` and `cohash.nodes` report the quorum and the
unreachable nodes. They are the operator's means to diagnose an outage.

Two of three coordinators and one node stop responding, as on the far side of a network partition. The
operator queries both views on the remaining coordinator, with default settings. Expected: a row with
`quorum_available` false, and a list with one unreachable node. The bug: three waits of 1 s run one after
another, so most attempts get 53000, "the query could not be planned within the deadline of 3s", on an
idle coordinator. --control leaves the node running.
"""

import time

import psycopg
from harness import IS_CONTROL, pause_processes, report_result, start_cluster

EXPECTED_VALUES = {
    "SELECT quorum_available FROM cohash.cluster": False,
    "SELECT count(*) FROM cohash.nodes WHERE NOT reachable": 0 if IS_CONTROL else 1,
}


def fetch_value(connection, sql):
    start_time = time.monotonic()
    try:
        value = connection.execute(sql).fetchone()[0]
    except psycopg.Error as error:
        value = f"{error.sqlstate} {str(error).splitlines()[0]}"
    print(f"{time.monotonic() - start_time:.2f} s: {sql}: {value}")
    return value


with start_cluster(3, 6, 3, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    for sql in list(EXPECTED_VALUES) * 3:
        fetch_value(connection, sql)
    silent_processes = cluster.list_processes("coordinator")[1:] + (
        [] if IS_CONTROL else cluster.list_processes("node")[2:]
    )
    with pause_processes(silent_processes):
        time.sleep(6)
        observations = [(sql, fetch_value(connection, sql)) for sql in list(EXPECTED_VALUES) * 3]
wrong_values = [value for sql, value in observations if value != EXPECTED_VALUES[sql]]
report_result(
    not wrong_values,
    f"expected {list(EXPECTED_VALUES.values())} three times; "
    f"{len(wrong_values)} of {len(observations)} queries returned otherwise: {set(wrong_values)}",
)
