"""FAIL-9 (docs/operations.md, "To change addresses"): the original nodes refuse the polls of a copy without its file `coordinators`.

Coordinator 1 is dropped and erased. A copy of coordinator 0's directory, without that file, then starts as another cluster
at the address that has become free. A client tries to drop a table in the copy. The original coordinator then restarts.

Expected: the original still has its table.
With the bug, the nodes admit the copy, because their lists keep the entries of dropped coordinators, and delete the table.
--control starts the copy at an address that no list has.
"""

import contextlib
import os
import shutil
import subprocess
import time
from collections.abc import Callable

import psycopg
from harness import COHASH, IS_CONTROL, execute_statement, fetch_records, report_inconclusive, report_result
from isolated_cluster import FIRST_RPC_PORT, start_isolated_cluster

CLONE_RPC_PORT, CLONE_SQL_PORT, CLONE_HTTP_PORT = 7100 if IS_CONTROL else FIRST_RPC_PORT + 1, 5600, 8600
ROW_COUNT, TIMEOUT_SECONDS = 1000, 45


def wait_until(condition: Callable[[], bool]) -> bool:
    """Returns False if `condition` still fails after TIMEOUT_SECONDS."""
    end_time = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > end_time:
            return False
        time.sleep(1)
    return True


def drop_table_in_clone() -> bool:
    """Returns whether the copy accepted the connection. The statement may fail."""
    with contextlib.suppress(psycopg.Error), psycopg.connect(
            f"postgresql://admin:password@127.0.0.1:{CLONE_SQL_PORT}/cohash", autocommit=True) as connection:
        print("DROP TABLE in the copy:", execute_statement(connection, "DROP TABLE sales"))
        return True
    return False


def has_all_rows() -> bool:
    with contextlib.suppress(psycopg.Error), cluster.open_connection(
            options="-c cohash.answer_mode=exact -c cohash.deadline=10s") as connection:
        return bool(fetch_records(connection, "SELECT count(*) FROM sales WHERE id::text <> ''")[0]["count"] == ROW_COUNT)
    return False


with start_isolated_cluster(2, 4, 2) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        connection.execute(f"INSERT INTO sales SELECT generate_series(1, {ROW_COUNT})")
        connection.execute("ALTER SYSTEM DROP COORDINATOR 1")
    cluster.kill_process(1, wipe=True)
    clone_directory = cluster.directory / "clone"
    with cluster.pause_process(0):
        shutil.copytree(cluster.get_directory(0), clone_directory)
    (clone_directory / "coordinators").unlink()
    with (cluster.directory / "clone.log").open("w") as log, subprocess.Popen(
            [COHASH, "coordinator", "--id=0", f"--sql-port={CLONE_SQL_PORT}", f"--http-port={CLONE_HTTP_PORT}",
             f"--admin-password-file={cluster.directory / 'password'}", *cluster.coordinator_options,
             f"--data-directory={clone_directory}", f"--coordinators=127.0.0.1:{CLONE_RPC_PORT}"],
            stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**os.environ, "COHASH_JAVA_OPTIONS": "-Xmx512m"}) as clone:
        try:
            if not wait_until(drop_table_in_clone):
                report_inconclusive(f"the copy accepted no connection within {TIMEOUT_SECONDS} s")
        finally:
            clone.kill()
    cluster.kill_process(0)
    cluster.start_process(0)
    is_intact = wait_until(has_all_rows)
report_result(is_intact, f"expected an exact count of {ROW_COUNT} in the original within {TIMEOUT_SECONDS} s; observed: {is_intact}")
