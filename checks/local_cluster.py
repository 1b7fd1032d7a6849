"""Starts a local cluster with the documented commands, injects faults into its processes, and writes the timeline."""

import contextlib
import json
import logging
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

from client import Connection, open_http_connection, parse_endpoint, send_http_request

COMMAND_TIMEOUT_SECONDS = 300


class LocalCluster:
    def __init__(self, executable, directory):
        self._executable, self._directory = executable, directory

    def run_command(self, command, *arguments):
        command_line = [self._executable, "cluster", command, "--directory", self._directory, *map(str, arguments)]
        subprocess.run(command_line, check=True, stdout=subprocess.DEVNULL, timeout=COMMAND_TIMEOUT_SECONDS)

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


class FaultInjector:
    """Runs one fault scenario at a time. None destroys more copies than Cohash promises to survive."""

    def __init__(self, cluster, random, timeline_file):
        self._cluster, self._random, self._timeline_file = cluster, random, timeline_file
        self._nodes = [name for name in cluster.get_processes() if name.startswith("node")]
        self._coordinators = [name for name in cluster.get_processes() if name.startswith("coordinator")]
        with Connection(cluster.get_endpoints()[0], 60) as connection:
            rows = connection.execute_simple("SELECT DISTINCT node_ids FROM cohash.partitions ORDER BY 1").rows
        self._replica_groups = [[f"node-{node_id}" for node_id in row[0].strip("{}").split(",")] for row in rows]

    def inject_faults(self, duration_seconds):
        end_time = time.time() + duration_seconds
        scenarios = []
        while time.time() + 15 < end_time:
            time.sleep(self._random.uniform(6, 12))
            scenarios = scenarios or self._create_scenarios()
            inject_fault, process_ids = scenarios.pop()
            logging.info("%s: %s", inject_fault.__name__.lstrip("_"), " ".join(process_ids))
            inject_fault(process_ids)
            self._cluster.wait_until_ready()

    def _create_scenarios(self):
        def choose_nodes(count):
            return self._random.sample(self._nodes, count)

        def choose_coordinators(count):
            return self._random.sample(self._coordinators, count)

        def choose_replica_group():
            return self._random.sample(self._random.choice(self._replica_groups), 2)

        targets = [
            choose_nodes(1),
            choose_replica_group(),
            choose_nodes(len(self._nodes) - 1),
            choose_coordinators(1),
            choose_coordinators(2),
        ]
        scenarios = [(fault, target) for fault in (self._pause_processes, self._kill_processes) for target in targets]
        scenarios += [
            (self._pause_processes, self._nodes),
            (self._kill_processes, self._nodes + self._coordinators),
            (self._wipe_process, choose_replica_group()),
            (self._wipe_process, choose_coordinators(1)),
            (self._restore_process, choose_nodes(1)),
            (self._restore_process, choose_coordinators(1)),
        ]
        self._random.shuffle(scenarios)
        return scenarios

    def _pause_processes(self, process_ids):
        started_at = self._stop_processes(process_ids, signal.SIGSTOP)
        self._write_fault(started_at, "pause", process_ids)
        self._cluster.send_signal(process_ids, signal.SIGCONT)

    def _kill_processes(self, process_ids):
        self._write_fault(self._stop_processes(process_ids, signal.SIGKILL), "kill", process_ids)
        self._start_processes(process_ids)

    def _wipe_process(self, process_ids):
        """Wipes the first process. The others die earlier, so only it and a substitute have the last batches."""
        wiped_id, *partner_ids = process_ids
        partners_killed_at = self._stop_processes(partner_ids, signal.SIGKILL) if partner_ids else None
        killed_at = self._stop_processes([wiped_id], signal.SIGKILL)
        shutil.rmtree(self._cluster.get_data_directory(wiped_id))
        if partner_ids:
            self._write_fault(partners_killed_at, "kill", partner_ids)
        self._write_fault(killed_at, "wipe", [wiped_id])
        self._start_processes(process_ids)

    def _restore_process(self, process_ids):
        """Copies the data directory of a paused process, and later restarts it from that copy."""
        directory = self._cluster.get_data_directory(process_ids[0])
        backup_directory = directory.with_suffix(".backup")
        paused_at = self._stop_processes(process_ids, signal.SIGSTOP)
        shutil.copytree(directory, backup_directory)
        self._write_fault(paused_at, "pause", process_ids)
        self._cluster.send_signal(process_ids, signal.SIGCONT)
        time.sleep(8)
        killed_at = self._stop_processes(process_ids, signal.SIGKILL)
        shutil.rmtree(directory)
        backup_directory.rename(directory)
        self._write_fault(killed_at, "wipe", process_ids)
        self._start_processes(process_ids)

    def _stop_processes(self, process_ids, signal_number):
        """Sends the signal and lets the workload run for some seconds. Returns the time of the signal."""
        signalled_at = time.time()
        self._cluster.send_signal(process_ids, signal_number)
        time.sleep(self._random.uniform(3, 10))
        return signalled_at

    def _start_processes(self, process_ids):
        started_at = time.time()
        self._cluster.run_command("start-process", *process_ids)  # Returns before the processes are ready.
        self._cluster.wait_until_ready()
        self._write_fault(started_at, "starting", process_ids)

    def _write_fault(self, started_at, kind, process_ids):
        print(
            f"{started_at:.3f} {time.time():.3f} {kind} {','.join(process_ids)}", file=self._timeline_file, flush=True
        )
