"""P4: a write that runs on the nodes commits whole and on two nodes, or leaves nothing.

An UPDATE of 400,000 rows meets one fault in each round: its writer is killed, or paused until its job is given up; a
node loses its disk between the statement and the commit; the statement is canceled; its coordinator is killed.

Expected: each acknowledged UPDATE counts once, also on the faulty node alone, and a cancellation leaves no file.
--control injects no fault.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, copy_rows, execute_statement, pause_processes, report_inconclusive, report_result, start_cluster

ROW_COUNT = 400_000
UPDATE = "UPDATE accounts SET revision = revision + 1, token = md5(repeat(token || id, 20))"
STAGING_TIMEOUT_SECONDS = 60


def list_files(node, suffix=""):
    return [name for name in os.listdir(f"{node['data_directory']}/staged") if name.endswith(suffix)]


def wait_until(condition):
    end_time = time.monotonic() + STAGING_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > end_time:
            return False
        time.sleep(0.005)
    return True


def accepts_connections():
    try:
        cluster.open_connection().close()
    except psycopg.OperationalError:
        return False
    return True


def open_connection():
    wait_until(accepts_connections)
    opened = cluster.open_connection()
    opened.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '60s'")
    return opened


def start_update(sql=UPDATE):
    """Returns the future outcome of `sql`, once the faulty node has an unfinished file of deltas."""
    outcome = executor.submit(execute_statement, connection, sql)
    if not wait_until(lambda: list_files(faulty_node, ".tmp")):
        report_inconclusive("the node staged no delta")
    return outcome


def check_revision(fault, outcome, expected_revision, expected_outcome="committed"):
    row = connection.execute("SELECT count(*), min(revision), max(revision) FROM accounts").fetchone()[:3]
    if (outcome, row) != (expected_outcome, (ROW_COUNT, expected_revision, expected_revision)):
        report_result(False, f"{fault}: the outcome is {outcome} and the table has {row}; expected revision {expected_revision}")


def restart_process(process, wipe=False):
    if not IS_CONTROL:
        cluster.kill_process(process, wipe)
        cluster.start_process(process)


with start_cluster(node_count=2, partition_count=8) as cluster, ThreadPoolExecutor(1) as executor:
    faulty_node, other_node = cluster.list_processes("node")
    connection = open_connection()
    connection.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, revision integer, token text)")
    copy_rows(connection, "accounts", ((index, 0, "") for index in range(ROW_COUNT)))

    update = start_update()
    restart_process(faulty_node)
    check_revision("killed writer", update.result(), 1)

    update = start_update("BEGIN; " + UPDATE)
    with pause_processes([] if IS_CONTROL else cluster.list_processes("node")[:1]):
        time.sleep(0 if IS_CONTROL else 12)
    update.result()
    check_revision("paused writer", execute_statement(connection, "COMMIT"), 2)

    connection.execute("BEGIN; " + UPDATE)
    restart_process(cluster.list_processes("node")[0], wipe=True)
    check_revision("lost disk", execute_statement(connection, "COMMIT"), 3)

    update = start_update()
    connection.cancel()
    check_revision("cancellation", update.result(), 3, expected_outcome="57014")
    if not wait_until(lambda: not list_files(faulty_node) + list_files(other_node)):
        report_result(False, f"the cancellation left {list_files(faulty_node) + list_files(other_node)}")

    batch = f"BEGIN; SET LOCAL cohash.batch_id = 'update'; {UPDATE}; COMMIT"
    update = start_update(batch)
    restart_process(cluster.list_processes("coordinator")[0])
    update.result()
    connection = open_connection()
    check_revision("killed coordinator", execute_statement(connection, batch), 4)

    cluster.kill_process(other_node, wipe=True)
    check_revision("one replica", "committed", 4)
    report_result(True, "each acknowledged UPDATE counted once, and the canceled one left nothing")
