"""Runs a local cluster with the documented commands."""

import contextlib
import json
import os
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from urllib.parse import urlsplit

from client import open_http_connection, parse_endpoint, send_http_request

COMMAND_TIMEOUT_SECONDS = 300


class LocalCluster:
    def __init__(self, executable, directory, java_options=()):
        self._executable, self._directory = executable, directory
        # The servers inherit this variable from the launcher.
        all_options = " ".join([os.environ.get("JAVA_TOOL_OPTIONS", ""), *java_options]).strip()
        self._environment = os.environ | ({"JAVA_TOOL_OPTIONS": all_options} if all_options else {})

    @contextlib.contextmanager
    def run_processes(self, *start_options):
        try:
            self.run_command("start", *start_options)
            yield self
        finally:
            self.run_command("stop")

    def run_command(self, command, *arguments, group_id=None):
        command_line = [self._executable, "cluster", command, "--directory", self._directory, *map(str, arguments)]
        subprocess.run(
            command_line,
            check=True,
            stdout=subprocess.DEVNULL,
            timeout=COMMAND_TIMEOUT_SECONDS,
            env=self._environment,
            group=group_id,
        )

    def start_processes(self, process_ids):
        """Returns before the processes are ready."""
        self.run_command("start-process", *process_ids)

    def wait_until_ready(self):
        """Waits until all replicas are current and, as `cluster wait` does not, until every coordinator is ready."""
        self.run_command("wait")
        deadline = time.time() + COMMAND_TIMEOUT_SECONDS
        while not all(map(_is_ready, self.get_endpoints())):
            if time.time() > deadline:
                raise TimeoutError(f"a coordinator was not ready within {COMMAND_TIMEOUT_SECONDS} s")
            time.sleep(0.2)

    def get_processes(self):
        return {
            process["id"]: process
            for process in json.loads((self._directory / "cluster.json").read_text())["processes"]
        }

    def get_zones(self) -> list[list[str]]:
        """Returns the process ids of each zone."""
        zones = defaultdict(list)
        for process_id, process in self.get_processes().items():
            if process.get("zone"):
                zones[process["zone"]].append(process_id)
        return list(zones.values())

    def get_endpoints(self):
        coordinators = [process for process in self.get_processes().values() if process["role"] == "coordinator"]
        return [parse_endpoint(process["sql_url"], urlsplit(process["http_url"]).port) for process in coordinators]

    def get_data_directory(self, process_id):
        return Path(self.get_processes()[process_id]["data_directory"])

    def send_signal(self, process_ids, signal_number):
        processes = self.get_processes()
        for process_id in process_ids:
            os.kill(processes[process_id]["pid"], signal_number)


def _is_ready(endpoint):
    try:
        with contextlib.closing(open_http_connection(endpoint, 5)) as connection:
            return send_http_request(connection, "GET", "/health/ready")[0] == 200
    except OSError:
        return False
