"""STO-1, P4: an upgrade keeps the backup that the cluster restored, and its later batches.

Under an earlier release (COHASH_FORMAT_2, or else COHASH_FORMAT_1), two sessions restore two different
backups at once. One succeeds, and the other gets 55000. A batch is loaded, and the cluster is upgraded.

Expected: the same exact answer after the upgrade as before it.
With the bug, the replay skips the RESTORE that succeeded, and applies the one that was rejected.
--control sends only one RESTORE.
"""
import concurrent.futures
import os
import tempfile
import time

import psycopg
from harness import (
    COHASH,
    IS_CONTROL,
    fetch_records,
    pause_processes,
    report_inconclusive,
    report_result,
    start_cluster,
)

PREVIOUS_RELEASE = os.environ.get("COHASH_FORMAT_2") or os.environ.get("COHASH_FORMAT_1")
STARTUP_TIMEOUT_SECONDS = 120
OBSERVATION_SECONDS = 30
INSERT_SQL = "INSERT INTO sales SELECT id FROM generate_series(1, 100) id"


def restore_backup(cluster, backup_directory):
    try:
        with cluster.open_connection() as connection:
            connection.execute(f"RESTORE FROM '{backup_directory}'")
        return "restored"
    except psycopg.Error as error:
        return error.sqlstate


def wait_for_coordinator(cluster):
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            cluster.open_connection().close()
            return
        except psycopg.OperationalError:
            time.sleep(0.5)
    report_inconclusive(f"the coordinator accepted no connection within {STARTUP_TIMEOUT_SECONDS} s")


def fetch_answer(cluster):
    try:
        with cluster.open_connection() as connection:
            record = fetch_records(connection, "SELECT count(*) FROM sales WHERE id > 0")[0]
            return record["_answer"], record["count"]
    except psycopg.Error as error:
        return error.sqlstate, str(error)


if not PREVIOUS_RELEASE:
    report_inconclusive("COHASH_FORMAT_2 or COHASH_FORMAT_1 must name the bin/cohash of an earlier release")

with tempfile.TemporaryDirectory(prefix="cohash-backup-") as directory:
    backup_directories = [f"{directory}/monday", f"{directory}/tuesday"]
    with start_cluster(2, 8, executable=PREVIOUS_RELEASE) as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id integer) DISTRIBUTED BY (id)")
        for backup_directory in backup_directories:
            connection.execute(INSERT_SQL)
            connection.execute(f"BACKUP TO '{backup_directory}'")
    with start_cluster(2, 8, executable=PREVIOUS_RELEASE) as cluster:
        # The paused node delays both statements until the same poll ends, so both find an empty cluster.
        with pause_processes(cluster.list_processes("node")[:1]), concurrent.futures.ThreadPoolExecutor() as executor:
            futures = [executor.submit(restore_backup, cluster, path) for path in backup_directories[IS_CONTROL:]]
            outcomes = sorted(future.result() for future in futures)
        if outcomes != (["restored"] if IS_CONTROL else ["55000", "restored"]):
            report_inconclusive(f"the RESTORE statements returned {outcomes}")
        cluster.run_command("wait")
        with cluster.open_connection() as connection:
            connection.execute(INSERT_SQL)
        expected = fetch_answer(cluster)
        if expected[0] != "exact":
            report_inconclusive(f"the answer before the upgrade is {expected}")
        for process in cluster.list_processes():
            cluster.kill_process(process)
        cluster.executable = COHASH
        cluster.start_process(*cluster.list_processes())
        wait_for_coordinator(cluster)
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while (answer := fetch_answer(cluster)) != expected and time.monotonic() < deadline:
            time.sleep(0.5)
        report_result(answer == expected, f"before the upgrade: {expected}; after it: {answer}")
