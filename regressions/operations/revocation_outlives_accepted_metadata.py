"""FAIL-9 (docs/operations.md): ACCEPT METADATA gives up the later changes, and those include revocations.

Trigger: the coordinators are restored from copies that precede a REVOKE, of which the running nodes tell one while the
others pause. The nodes are erased, and the operator runs ACCEPT METADATA. Later two coordinators pause, and the role queries the third.
--control revokes nothing.
"""

import contextlib
import shutil
import time
from collections.abc import Callable

import psycopg
from harness import IS_CONTROL, execute_statement, pause_processes, report_inconclusive, report_result, start_cluster


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    end_time = time.monotonic() + 120
    while time.monotonic() < end_time:
        with contextlib.suppress(psycopg.Error):
            if condition():
                return
        time.sleep(0.5)
    report_inconclusive(f"timed out before {description}")


def has_privilege() -> bool:
    with cluster.open_connection() as connection:
        return connection.execute("SELECT has_table_privilege('maria', 'rates', 'SELECT')").fetchone()[0]


def accept_metadata() -> bool:
    with cluster.open_connection() as connection:
        return execute_statement(connection, "ACCEPT METADATA") == "committed"


with start_cluster(2, 4, 3) as cluster:
    coordinators, nodes = cluster.list_processes("coordinator"), cluster.list_processes("node")
    with cluster.open_connection() as admin:
        admin.execute("CREATE ROLE maria; CREATE VIEW rates AS SELECT 1 AS rate")
        admin.execute("REVOKE SELECT ON rates FROM PUBLIC; GRANT SELECT ON rates TO maria")
        with pause_processes(coordinators):
            for coordinator in coordinators:
                shutil.copytree(coordinator["data_directory"], coordinator["data_directory"] + ".old")
        for index in range(10):
            admin.execute(f"CREATE ROLE later_{index}")
        if not IS_CONTROL:
            admin.execute("REVOKE SELECT ON rates FROM maria")
    for coordinator in coordinators:
        cluster.kill_process(coordinator, wipe=True)
        shutil.move(coordinator["data_directory"] + ".old", coordinator["data_directory"])
    cluster.start_process(*coordinators)
    wait_until("the coordinators started", lambda: has_privilege() is not None)
    with pause_processes(cluster.list_processes("coordinator")[1:]):
        wait_until("coordinator 0 had asked the nodes", lambda: has_privilege() == IS_CONTROL)
    for node in nodes:
        cluster.kill_process(node, wipe=True)
    cluster.start_process(*nodes)
    wait_until("the metadata was accepted", accept_metadata)
    wait_until("a quorum confirmed the privilege", has_privilege)
    with pause_processes(cluster.list_processes("coordinator")[1:]):
        is_granted = has_privilege()

report_result(is_granted, f"expected: the role keeps its privilege without a quorum; observed: {is_granted}")
