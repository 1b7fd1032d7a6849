"""FAIL-9 (docs/operations.md, "To change addresses"): the original nodes refuse a copy without its file `coordinators`.

Coordinator 1 is dropped, and a copy of coordinator 0's directory starts as another cluster at that address. The nodes restart
with one more entry in their list while the original coordinator is down. A client tries to drop a table in the copy.

Expected: the original still has its table.
With the bug, the new list makes the nodes forget the drop, so they register with the copy and delete the table.
--control starts the copy at an address that no list has.
"""

from cloned_coordinator import clone_directory, run_coordinator, wait_for_connection, wait_for_exact_count
from harness import IS_CONTROL, execute_statement, report_result
from isolated_cluster import FIRST_RPC_PORT, start_isolated_cluster

CLONE_RPC_PORT, APPENDED_RPC_PORT, CLONE_PORT_OFFSET = 7100 if IS_CONTROL else FIRST_RPC_PORT + 1, 7101, 100
ROW_COUNT, TIMEOUT_SECONDS = 1000, 120

with start_isolated_cluster(2, 4, 2) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        connection.execute(f"INSERT INTO sales SELECT generate_series(1, {ROW_COUNT})")
        connection.execute("ALTER SYSTEM DROP COORDINATOR 1")
    for index in cluster.coordinators + cluster.nodes:
        cluster.kill_process(index)
    cluster.coordinator_ports.append(APPENDED_RPC_PORT)
    for index in cluster.nodes:
        cluster.start_process(index)
    with (run_coordinator(cluster, clone_directory(cluster, 0), 0, [CLONE_RPC_PORT], CLONE_PORT_OFFSET),
          wait_for_connection(cluster, CLONE_PORT_OFFSET) as clone):
        print("DROP TABLE in the copy:", execute_statement(clone, "DROP TABLE sales"))
    cluster.start_process(0)
    row_count = wait_for_exact_count(cluster, 0, TIMEOUT_SECONDS)
report_result(row_count == ROW_COUNT, f"expected an exact count of {ROW_COUNT} in the original; observed: {row_count}")
