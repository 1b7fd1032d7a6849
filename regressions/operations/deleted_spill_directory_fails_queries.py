"""SPILL-5: a large exact result is copied to a spill file on the coordinator (docs/internals/dispatch.md).

A cleanup job deletes the empty directories of the running cluster, as `find -type d -empty -delete` does. The
directories `spool`, `scratch`, `staged` and `spill` always look empty between statements. The processes create the
first three again (journal/bugs/deleted-spool-directory-fails-writes.md).

Expected: a load, and an exact query with a result of 600,000 rows, work afterwards.
With the bug, `spill` is never created again, and the query fails with 58030 or 53000 until the processes restart.
Control: the cleanup does not delete the directories named `spill`.
"""

import contextlib
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ROW_COUNT = 600_000


def count_result_rows(connection):
    try:
        return len(connection.execute("SELECT id, body FROM notes ORDER BY id").fetchall())
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"


with start_cluster(2, 16, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    try:
        connection.execute(
            "CREATE TABLE groups (id int PRIMARY KEY); INSERT INTO groups SELECT generate_series(1, 600)"
        )
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY, body text) DISTRIBUTED BY (id)")
        connection.execute(
            "INSERT INTO notes SELECT id * 1000 + g, repeat((id * 1000 + g)::text, 40) FROM groups, generate_series(1, 1000) g"
        )
    except psycopg.Error as error:
        report_inconclusive(f"the set-up failed: {error}")
    if (outcome := count_result_rows(connection)) != ROW_COUNT:
        report_inconclusive(f"the query fails before the cleanup: {outcome}")

    for process in cluster.list_processes():
        for name in ("spool", "scratch", "staged") + (() if IS_CONTROL else ("spill",)):
            with contextlib.suppress(OSError):
                (Path(process["data_directory"]) / name).rmdir()

    try:
        connection.execute("UPDATE groups SET id = groups.id WHERE id = 1")
    except psycopg.Error as error:
        report_result(False, f"expected a commit after the cleanup; observed {error.sqlstate} {error}")
    time.sleep(6)  # A node checks its files every 5 s.
    outcome = count_result_rows(connection)
report_result(outcome == ROW_COUNT, f"expected {ROW_COUNT} rows; observed {outcome}")
