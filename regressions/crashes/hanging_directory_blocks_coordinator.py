"""BAK-3, BAK-5 (docs/backup.md): a backup or a restore fails with 55000 if the directory does not respond for 60 s.

Trigger: the only index file of the directory is a named pipe, so that the coordinator's open() blocks, as on a hanging mount.
With `--control` the directory has no such file.

Expected: BACKUP and RESTORE end within TIMEOUT_SECONDS, and a backup succeeds once the directory responds.
"""
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, execute_statement, report_result, start_cluster

TIMEOUT_SECONDS = 180


def execute_with_timeout(cluster: Cluster, statement: str) -> str:
    outcomes: list[str] = []
    connection = cluster.open_connection()
    thread = threading.Thread(target=lambda: outcomes.append(execute_statement(connection, statement)), daemon=True)
    thread.start()
    thread.join(TIMEOUT_SECONDS)
    return outcomes[0] if outcomes else "still running"


with start_cluster(2, 4, 1) as cluster, ThreadPoolExecutor() as executor:
    directory, empty_directory = cluster.directory / "backup", cluster.directory / "empty"
    for path in (directory, empty_directory):
        path.mkdir()
        if not IS_CONTROL:
            os.mkfifo(path / "renamed.index")
    statements = [f"BACKUP TO '{directory}'", f"RESTORE FROM '{empty_directory}'"]
    outcomes = list(executor.map(lambda statement: execute_with_timeout(cluster, statement), statements))
    (directory / "renamed.index").unlink(missing_ok=True)
    outcomes.append(execute_with_timeout(cluster, statements[0]))
    expected = ["committed", "58030", "committed"] if IS_CONTROL else ["55000", "55000", "committed"]
    report_result(outcomes == expected, f"BACKUP, RESTORE and another BACKUP: expected {expected}; observed {outcomes}")
