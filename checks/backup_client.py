"""Writes and restores backups, and records each attempt."""

import re
import time

from client import Connection, SqlError, describe_error
from schema import format_literal

TIMEOUT_SECONDS = 300
_NOTICE = re.compile(r"backed up load version (\d+) as (.*\.index)")


class BackupClient:
    def __init__(self, endpoints, directory, history):
        self._endpoints, self._directory, self._history = endpoints, directory, history
        self.index_files = []

    def write_backup(self, coordinator_index):
        event = {"coordinator": f"coordinator-{coordinator_index}", "started_at": time.time(), "error": None}
        try:
            with Connection(self._endpoints[coordinator_index], TIMEOUT_SECONDS) as connection:
                notices = connection.execute_simple(f"BACKUP TO {format_literal(self._directory)}").notices
            version, index_file = _NOTICE.match(notices[-1]).groups()
            event |= {"version": int(version), "index_file": index_file}
            self.index_files.append(index_file)
        except (OSError, SqlError) as error:
            event["error"] = describe_error(error)
        self._history.write_event("backup", ended_at=time.time(), **event)


def restore_backup(endpoint, index_file):
    with Connection(endpoint, TIMEOUT_SECONDS) as connection:
        connection.execute_simple(f"RESTORE FROM {format_literal(index_file)}")
