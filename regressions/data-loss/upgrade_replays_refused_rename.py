"""STO-1, P4 (CHANGELOG.md, 0.4.0: data of formats 1 to 3 opens unchanged): an upgrade keeps every acknowledged batch.

Under release 0.3.0, a transaction renames a table. Another session creates a view on that table before the COMMIT, so the
COMMIT fails with 2BP01. The table keeps its name, and a further batch is acknowledged. The cluster is then upgraded.

Expected: the table `sales` has all 200 rows in an exact answer, and a write succeeds.
With the bug, the replay of the log performs the refused rename and then rejects the acknowledged batch.
--control creates the view before the transaction, so that the rename is refused before it reaches the log.
"""

import os
import time

import psycopg
from harness import (
    COHASH,
    IS_CONTROL,
    execute_statement,
    fetch_records,
    report_inconclusive,
    report_result,
    start_cluster,
)

PREVIOUS_RELEASE = os.environ.get("COHASH_FORMAT_3")
RECOVERY_TIMEOUT_SECONDS = 45
EXPECTED_STATE = {"sales": ("exact", 200)}


def read_tables(cluster):
    """Returns the label and row count of each table, or the text of the error."""
    try:
        with cluster.open_connection() as connection:
            connection.execute("SET cohash.deadline = '5s'")
            names = [
                row[0] for row in connection.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
            ]
            records = {name: fetch_records(connection, f"SELECT count(*) FROM {name}")[0] for name in names}
            return {name: (record["_answer"], record["count"]) for name, record in records.items()}
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def insert_row(cluster):
    try:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE after_upgrade AS SELECT 1 AS id")
            return "committed"
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


if not PREVIOUS_RELEASE:
    report_inconclusive("COHASH_FORMAT_3 must name the bin/cohash of the release of format 3")

with start_cluster(2, 4, executable=PREVIOUS_RELEASE) as cluster:
    renamer, analyst = cluster.open_connection(), cluster.open_connection()
    renamer.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer) DISTRIBUTED BY (id)")
    renamer.execute("INSERT INTO sales SELECT n, n FROM generate_series(1, 100) n")
    if IS_CONTROL:
        analyst.execute("CREATE VIEW report AS SELECT sum(amount) FROM sales")
    renamer.execute("BEGIN")
    outcomes = [execute_statement(renamer, "ALTER TABLE sales RENAME TO sales_old")]
    if not IS_CONTROL:
        analyst.execute("CREATE VIEW report AS SELECT sum(amount) FROM sales")
    outcomes.append(execute_statement(renamer, "COMMIT"))
    if "2BP01" not in outcomes:
        report_inconclusive(f"the rename was not refused: {outcomes}")
    renamer.execute("INSERT INTO sales SELECT n, n FROM generate_series(101, 200) n")
    if (state := read_tables(cluster)) != EXPECTED_STATE:
        report_inconclusive(f"before the upgrade, the tables were {state}")

    cluster.run_command("stop")
    cluster.executable = COHASH
    # `cluster start` would wait two minutes for a quorum, and then stop every process.
    cluster.start_process(*cluster.list_processes())
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while (state := read_tables(cluster)) != EXPECTED_STATE and time.monotonic() < deadline:
        time.sleep(1)
    write_outcome = insert_row(cluster)
    report_result(
        state == EXPECTED_STATE and write_outcome == "committed",
        f"expected {EXPECTED_STATE} and a committed write; observed {state}; the write: {write_outcome}",
    )
