"""STO-1, P4: an upgrade keeps every acknowledged batch, also those that depend on what release 0.4.0 replayed.

Release 0.3.0 refuses the commit of a rename. Release 0.4.0 performs it in its replay, and acknowledges a batch under the
new name while one coordinator is down. The cluster is then upgraded, and that coordinator catches up.

Expected: each coordinator answers with the rows of both batches, under the new name.
--control starts all coordinators under release 0.4.0.
"""

import os
import time

import psycopg
from harness import COHASH, IS_CONTROL, Cluster, execute_statement, report_inconclusive, report_result, start_cluster

FORMAT_3_RELEASE, FORMAT_4_RELEASE = os.environ.get("COHASH_FORMAT_3"), os.environ.get("COHASH_FORMAT_4")
TIMEOUT_SECONDS = 90


def wait_for_count(cluster: Cluster, coordinator_index: int, expected_count: int) -> int | str:
    """Returns the last row count of `sales_old`, or the last error."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            with cluster.open_connection(coordinator_index) as connection:
                connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10s'")
                observation = connection.execute("SELECT count(*) FROM sales_old").fetchall()[0][0]
        except psycopg.Error as error:
            observation = f"{error.sqlstate}: {str(error).splitlines()[0]}"
        if observation == expected_count or time.monotonic() > deadline:
            return observation
        time.sleep(0.5)


if not (FORMAT_3_RELEASE and FORMAT_4_RELEASE):
    report_inconclusive("COHASH_FORMAT_3 and COHASH_FORMAT_4 must name the bin/cohash of those releases")

with start_cluster(2, 4, 3, executable=FORMAT_3_RELEASE) as cluster:
    renamer, analyst = cluster.open_connection(), cluster.open_connection()
    renamer.execute("CREATE TABLE sales (id integer PRIMARY KEY) DISTRIBUTED BY (id)")
    renamer.execute("INSERT INTO sales SELECT generate_series(1, 100)")
    renamer.execute("BEGIN; ALTER TABLE sales RENAME TO sales_old")
    analyst.execute("CREATE VIEW report AS SELECT count(*) FROM sales")
    if (outcome := execute_statement(renamer, "COMMIT")) != "2BP01":
        report_inconclusive(f"the rename was not refused: {outcome}")
    cluster.open_connection(2).execute("CREATE ROLE applied_by_last_coordinator")

    cluster.run_command("stop")
    cluster.executable = FORMAT_4_RELEASE
    cluster.start_process(*(entry for entry in cluster.list_processes() if IS_CONTROL or entry["id"] != "coordinator-2"))
    if (observation := wait_for_count(cluster, 0, 100)) != 100:
        report_inconclusive(f"release 0.4.0 did not replay the rename: {observation}")
    cluster.open_connection().execute("INSERT INTO sales_old SELECT generate_series(101, 200)")

    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.start_process(*cluster.list_processes())
    observations = [wait_for_count(cluster, index, 200) for index in range(3)]
    report_result(observations == [200] * 3, f"expected 200 rows from each coordinator; observed {observations}")
