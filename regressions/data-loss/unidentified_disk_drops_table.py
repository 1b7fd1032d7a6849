"""FAIL-2, P4: a wrong or stale disk never changes the cluster's data; its node refills itself or is refused.

A failed node gets a used disk from another cluster, which had once dropped a table. The node is refused, so the
operator deletes the file `identity`, and starts it again. A damaged `identity` has the same effect. The node joins,
and reports current replicas. Later its partner's disk is replaced by an empty one, which is a single ordinary fault.

Expected: the table has all its rows, or the node stays refused.
With the bug, the node keeps the other cluster's dropped table ids, and deletes the rows of the table that has such an id.
Control: the other cluster has dropped no table.
"""

import shutil
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

ROW_COUNT = 1_000


def load_table(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY) DISTRIBUTED BY (sale_id)")
        connection.execute(f"INSERT INTO sales SELECT generate_series(1, {ROW_COUNT})")


def count_rows(cluster):
    with cluster.open_connection() as connection:
        connection.execute("SET cohash.answer_mode = exact")
        try:
            return len(connection.execute("SELECT sale_id FROM sales").fetchall())
        except psycopg.Error as error:
            return f"{error.sqlstate}: {error.diag.message_primary}"


with start_cluster(2, 4) as other:
    load_table(other)
    if not IS_CONTROL:
        with other.open_connection() as connection:
            connection.execute("DROP TABLE sales")
    time.sleep(3)
    other.run_command("stop")
    with start_cluster(2, 4) as cluster:
        load_table(cluster)
        cluster.run_command("wait")
        node, partner = cluster.list_processes("node")
        cluster.kill_process(node, wipe=True)
        shutil.copytree(other.list_processes("node")[0]["data_directory"], node["data_directory"])
        (Path(node["data_directory"]) / "identity").unlink()
        cluster.start_process(node)
        time.sleep(2)
        if cluster.run_command("wait", "--timeout", 30, check=False).returncode != 0:
            row_count = count_rows(cluster)
            report_result(row_count == ROW_COUNT, f"the node did not join; the table has {row_count} rows")
        time.sleep(3)
        cluster.kill_process(partner, wipe=True)
        cluster.start_process(partner)
        time.sleep(2)
        status = cluster.run_command("wait", check=False).stdout.strip()
        row_count = count_rows(cluster)
report_result(
    row_count == ROW_COUNT, f"{status}; {ROW_COUNT} rows were acknowledged, and the exact query gives {row_count}"
)
