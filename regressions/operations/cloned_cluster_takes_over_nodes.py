"""FAIL-6, FAIL-9: a restarted coordinator recovers by itself, and a copy of a cluster's directories does not change the original.

docs/operations.md: "before you start a copy of a coordinator's directory as another cluster, delete its file `coordinators`".
The operator does so, and starts the copies of all processes on other ports. The copied coordinator polls the original
nodes at the addresses in its log, so they learn and store its address. The original nodes restart, which
made release 0.4.0 forget that address. A table is dropped in the copy, and the original coordinator restarts.

Expected: the original still has its table.
With the bug, the original nodes store the copy's metadata version. The original's log then counts as rolled back, so it
gives no exact answer even after the copy has stopped.
Control: the copy is not started.
"""

import contextlib
import os
import shutil
import subprocess
import time

import psycopg
from harness import COHASH, IS_CONTROL, execute_statement, fetch_records, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

CLONE_RPC_PORT, CLONE_SQL_PORT, CLONE_HTTP_PORT = 7100, 5600, 8600
ROW_COUNT, TIMEOUT_SECONDS = 1000, 60


def start_clone_process(stack, cluster, name, *arguments):
    log = stack.enter_context((cluster.directory / f"clone-{name}.log").open("w"))
    process = subprocess.Popen(
        [COHASH, *arguments, f"--data-directory={cluster.directory / f'clone-{name}'}", f"--coordinators=127.0.0.1:{CLONE_RPC_PORT}"],
        stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**os.environ, "COHASH_JAVA_OPTIONS": "-Xmx512m"})
    stack.callback(process.wait)
    stack.callback(process.kill)


def repeat_until_success(action):
    """Returns the text of the last error if `action` still fails after TIMEOUT_SECONDS."""
    end_time = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return action()
        except psycopg.Error as error:
            if time.monotonic() > end_time:
                return f"{error.sqlstate}: {str(error).splitlines()[0]}"
            time.sleep(1)


def execute_in_clone(sql):
    with psycopg.connect(f"postgresql://admin:password@127.0.0.1:{CLONE_SQL_PORT}/cohash", autocommit=True) as connection:
        connection.execute(sql)


def count_rows(cluster):
    with cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=10s") as connection:
        return fetch_records(connection, "SELECT count(*) FROM sales WHERE id::text <> ''")[0]["count"]


with start_isolated_cluster(2, 4, 1) as cluster, contextlib.ExitStack() as stack:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        connection.execute(f"INSERT INTO sales SELECT generate_series(1, {ROW_COUNT})")
    time.sleep(3)
    for index in cluster.processes:
        with cluster.pause_process(index):
            shutil.copytree(cluster.get_directory(index), cluster.directory / f"clone-{cluster.get_name(index)}")
        (cluster.directory / f"clone-{cluster.get_name(index)}" / "coordinators").unlink(missing_ok=True)
    if not IS_CONTROL:
        start_clone_process(stack, cluster, "coordinator-0", "coordinator", "--id=0", f"--sql-port={CLONE_SQL_PORT}",
                            f"--http-port={CLONE_HTTP_PORT}", f"--admin-password-file={cluster.directory / 'password'}",
                            *cluster.coordinator_options)
        for node_id in range(2):
            start_clone_process(stack, cluster, f"node-{node_id}", "node", f"--id={node_id}", f"--port={CLONE_RPC_PORT + 1 + node_id}")
        if error := repeat_until_success(lambda: execute_in_clone("SET cohash.answer_mode = exact; SELECT sum(id) FROM sales")):
            report_inconclusive(f"the copy did not start: {error}")
        time.sleep(3)
        for node in cluster.nodes:
            cluster.kill_process(node)
            cluster.start_process(node)
        cluster.wait_until_healthy(30)
        if error := repeat_until_success(lambda: execute_in_clone("DROP TABLE IF EXISTS sales")):
            report_inconclusive(f"the copy did not drop the table: {error}")
    cluster.kill_process(0)
    time.sleep(15)
    stack.close()
    cluster.start_process(0)
    count = repeat_until_success(lambda: count_rows(cluster))
    with cluster.open_connection() as connection:
        acceptance = "not needed" if count == ROW_COUNT else execute_statement(connection, "ACCEPT METADATA")
report_result(count == ROW_COUNT, f"expected {ROW_COUNT} rows in the original: {count}; ACCEPT METADATA: {acceptance}")
