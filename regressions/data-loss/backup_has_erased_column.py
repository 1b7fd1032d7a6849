"""BAK-1, BAK-3 (docs/backup.md): a backup is whole or absent, and has the load version and catalog of its start.

The backup directory is slow, as NFS can be: strace delays each sync of it. While the backup runs, one node restarts, so
the other replicas have to write its partitions afterward. Meanwhile a column is dropped, and PURGE DELETED ROWS runs.

Expected: the BACKUP fails, or a new cluster that restores it can read the whole table, with or without that column.
With the bug, the BACKUP succeeds with a catalog that has the column, and with partitions in which it is erased.
--control omits the purge.
Needs root and strace.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import (
    EXITED_STATES,
    IS_CONTROL,
    execute_statement,
    report_inconclusive,
    report_result,
    start_cluster,
    wait_for_thread_states,
)

ROW_COUNT = 1000
TIMEOUT_SECONDS = 60


@contextlib.contextmanager
def delay_directory_syncs(processes, directory):
    """Blocks each fsync of `directory` until the context ends."""
    tracers = [
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                os.devnull,
                "-P",
                str(directory),
                "--trace=fsync",
                "--inject=fsync:delay_enter=600s",
                "-p",
                str(process["pid"]),
            ],
            stderr=subprocess.DEVNULL,
        )
        for process in processes
    ]
    try:
        time.sleep(2)
        yield tracers
    finally:
        for tracer in tracers:
            tracer.kill()
            tracer.wait()


if not shutil.which("strace"):
    report_inconclusive("strace is not installed")

with start_cluster(2, 4) as source, ThreadPoolExecutor() as executor:
    backup_directory = source.directory.parent / "backups"
    data_directory = backup_directory / "data"
    data_directory.mkdir(parents=True)
    connection = source.open_connection()
    connection.execute("CREATE TABLE customers (id bigint PRIMARY KEY, segment text, email text) DISTRIBUTED BY (id)")
    connection.execute(f"INSERT INTO customers SELECT n, 'retail', 'user' || n FROM generate_series(1, {ROW_COUNT}) n")
    source.run_command("wait")
    nodes = source.list_processes("node")
    with delay_directory_syncs(nodes, data_directory) as tracers:
        backup = executor.submit(execute_statement, source.open_connection(), f"BACKUP TO '{backup_directory}'")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len(list(data_directory.iterdir())) < len(nodes) and time.monotonic() < deadline:
            time.sleep(0.1)
        os.kill(nodes[0]["pid"], signal.SIGKILL)
        tracers[0].kill()
        wait_for_thread_states(nodes[0]["pid"], EXITED_STATES)
        time.sleep(0.5)
        source.run_command("start")
        if backup.done():
            report_inconclusive(f"the backup was not delayed, and ended with {backup.result()}")
        connection.execute("ALTER TABLE customers DROP COLUMN email")
        if not IS_CONTROL:
            purge = executor.submit(execute_statement, source.open_connection(), "PURGE DELETED ROWS")
            # A purge may also wait for the backup.
            with contextlib.suppress(TimeoutError):
                purge.result(TIMEOUT_SECONDS)
    backup_outcome = backup.result()
    if backup_outcome != "committed":
        report_result(True, f"the BACKUP failed with {backup_outcome}")
    source.run_command("stop")

    with start_cluster(2, 4) as target:
        connection = target.open_connection()
        connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '20s'")
        try:
            connection.execute(f"RESTORE FROM '{backup_directory}'")
            rows = sorted(connection.execute("SELECT * FROM customers").fetchall())
            expected_rows = [(index, "retail", f"user{index}") for index in range(1, ROW_COUNT + 1)]
            is_whole = rows in (expected_rows, [row[:2] for row in expected_rows])
            observation = f"{len(rows)} rows, beginning with {rows[:1]}"
        except psycopg.Error as error:
            is_whole, observation = False, f"{error.sqlstate}: {str(error).splitlines()[0]}"
        report_result(is_whole, f"expected {ROW_COUNT} whole rows from the restored backup; observed {observation}")
