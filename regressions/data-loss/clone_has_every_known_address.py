"""FAIL-9 (docs/operations.md, "To change addresses"): the original nodes refuse a copy without its file `coordinators`.

While a node is down, the only coordinator is replaced by one at another address. An earlier copy of the dropped one starts as
another cluster at its address. The node returns with its old list while the new coordinator is down. A client accepts the
copy's metadata, and drops a table there.

Expected: the original still answers exactly. The node cannot tell the copy from its coordinator after the loss of that file.
--control starts the copy at an address that no list has.
"""

import time

import psycopg
from cloned_coordinator import clone_directory, run_coordinator, wait_for_connection, wait_for_exact_count
from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import FIRST_RPC_PORT, start_isolated_cluster

CLONE_RPC_PORT, CLONE_PORT_OFFSET = 7100 if IS_CONTROL else FIRST_RPC_PORT, 100
SUCCESSOR_RPC_PORT, SUCCESSOR_PORT_OFFSET = 7101, 101
ROW_COUNT, TIMEOUT_SECONDS, RETRY_SECONDS = 1000, 30, 90


def retry_statement(connection: psycopg.Connection, statement: str) -> bool:
    """Returns whether `statement` committed within RETRY_SECONDS."""
    end_time = time.monotonic() + RETRY_SECONDS
    while execute_statement(connection, statement) != "committed":
        if time.monotonic() > end_time:
            return False
        time.sleep(1)
    return True


with start_isolated_cluster(2, 4, 1) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        connection.execute(f"INSERT INTO sales SELECT generate_series(1, {ROW_COUNT})")
    absent_node = cluster.nodes[1]
    cluster.kill_process(absent_node)
    cluster.kill_process(0)
    copied_directory = clone_directory(cluster, 0)
    rpc_ports = [FIRST_RPC_PORT, SUCCESSOR_RPC_PORT]
    successor_options = (cluster, cluster.directory / "successor", 1, rpc_ports, SUCCESSOR_PORT_OFFSET)
    # The node must not learn the longer list, so ACCEPT METADATA replaces its confirmation of the log.
    with run_coordinator(cluster, cluster.get_directory(0), 0, rpc_ports, 0), run_coordinator(*successor_options):
        with wait_for_connection(cluster, 0) as connection:
            for statement in ("ACCEPT METADATA", "ALTER SYSTEM ADD COORDINATOR 1"):
                if not retry_statement(connection, statement):
                    report_inconclusive(f"{statement} failed for {RETRY_SECONDS} s")
        with wait_for_connection(cluster, SUCCESSOR_PORT_OFFSET) as connection:
            connection.execute("ALTER SYSTEM DROP COORDINATOR 0")
    cluster.start_process(absent_node)
    with (run_coordinator(cluster, copied_directory, 0, [CLONE_RPC_PORT], CLONE_PORT_OFFSET),
          wait_for_connection(cluster, CLONE_PORT_OFFSET) as clone):
        if retry_statement(clone, "ACCEPT METADATA"):
            print("DROP TABLE in the copy:", execute_statement(clone, "DROP TABLE sales"))
    with run_coordinator(*successor_options):
        row_count = wait_for_exact_count(cluster, SUCCESSOR_PORT_OFFSET, TIMEOUT_SECONDS)
report_result(row_count == ROW_COUNT, f"expected an exact count of {ROW_COUNT} in the original; observed: {row_count}")
