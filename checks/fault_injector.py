"""Injects faults into the processes of a local cluster, and writes the timeline."""

import logging
import shutil
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass

from client import Connection
from partitionable_cluster import PartitionableCluster, get_segment

# A new file of this name in a node's directory shows that a batch has reached the step
# (docs/internals/storage-format.md).
COMMIT_STEP_FILES = {"staging": "staged/*", "staged": "staged/*.deltas", "applying": "data/*.data"}
COMMIT_STEP_TIMEOUT_SECONDS = 10
CONVERSION_TIMEOUT_SECONDS = 120
# Long enough that requests start and end between the failover and the end of the fault.
ZONE_OUTAGE_SECONDS = 30
# Each coordinator with a minority or a majority of the nodes, and nodes alone.
CUT_OFF_SEGMENTS = ({0}, {1, 3}, {2, 3, 4, 5}, {4})


@dataclass(frozen=True)
class Scenario:
    """With a `commit_step`, the fault starts when a batch reaches it on the first process, which is a node."""

    inject_fault: Callable
    process_ids: list
    commit_step: str | None = None

    def get_name(self) -> str:
        return self.inject_fault.__name__.lstrip("_")


def _select_scenarios(scenarios: list[Scenario], fault_names: list[str] | None) -> list[Scenario]:
    known_names = {scenario.get_name() for scenario in scenarios}
    if unknown_names := set(fault_names or ()) - known_names:
        raise ValueError(f"--faults has {sorted(unknown_names)}, but this run offers only {sorted(known_names)}")
    return [scenario for scenario in scenarios if not fault_names or scenario.get_name() in fault_names]


class FaultInjector:
    """Runs one fault scenario at a time. None destroys more copies than Cohash promises to survive."""

    def __init__(self, cluster, random, timeline_file):
        self._cluster, self._random, self._timeline_file = cluster, random, timeline_file
        self._read_membership()

    def _read_membership(self) -> None:
        cluster = self._cluster
        self._nodes = [name for name in cluster.get_processes() if name.startswith("node")]
        self._coordinators = [name for name in cluster.get_processes() if name.startswith("coordinator")]
        self._data_directories = {name: cluster.get_data_directory(name) for name in cluster.get_processes()}
        with Connection(cluster.get_endpoints()[0], 60) as connection:
            rows = connection.execute_simple("SELECT DISTINCT node_ids FROM cohash.partitions ORDER BY 1").rows
        self._replica_groups = [[f"node-{node_id}" for node_id in row[0].strip("{}").split(",")] for row in rows]

    def inject_faults(self, duration_seconds, aims_at_commits, fault_names=None):
        """With `fault_names`, runs only the scenarios of those names."""
        end_time = time.time() + duration_seconds
        create_scenarios = self._create_commit_scenarios if aims_at_commits else self._create_scenarios
        scenarios = []
        while time.time() + 15 < end_time:
            time.sleep(self._random.uniform(6, 12))
            scenarios = scenarios or _select_scenarios(create_scenarios(), fault_names)
            scenario = scenarios.pop()
            step = scenario.commit_step or "any"
            logging.info("%s at step %s: %s", scenario.get_name(), step, " ".join(scenario.process_ids))
            if scenario.commit_step:
                self._wait_for_commit_step(scenario.process_ids[0], scenario.commit_step)
            scenario.inject_fault(scenario.process_ids)
            self._cluster.wait_until_ready()

    def interrupt_conversion(self):
        """Starts a stopped cluster, and kills each node once it begins to rewrite its partitions."""
        started_at = time.time()
        old_files = {node_id: self._list_files(node_id, "data/*.data") for node_id in self._nodes}
        self._cluster.start_processes(self._coordinators + self._nodes)
        while old_files:
            if time.time() > started_at + CONVERSION_TIMEOUT_SECONDS:
                raise TimeoutError(f"{sorted(old_files)} converted nothing; lower --bucket-rows")
            for node_id in list(old_files):
                if self._list_files(node_id, "data/*.data") - old_files[node_id]:
                    self._cluster.send_signal([node_id], signal.SIGKILL)
                    del old_files[node_id]
            time.sleep(self._random.uniform(0, 0.2))
        self._cluster.run_command("start")
        self._write_fault(started_at, "starting", self._coordinators + self._nodes)

    def _wait_for_commit_step(self, node_id, step):
        deadline = time.time() + COMMIT_STEP_TIMEOUT_SECONDS
        old_files = self._list_files(node_id, COMMIT_STEP_FILES[step])
        while not self._list_files(node_id, COMMIT_STEP_FILES[step]) - old_files:
            if time.time() > deadline:
                logging.info("No batch reached step %s on %s within %d s.", step, node_id, COMMIT_STEP_TIMEOUT_SECONDS)
                return
            time.sleep(0.0002)

    def _list_files(self, node_id, pattern):
        return set(self._data_directories[node_id].glob(pattern))

    def _create_commit_scenarios(self):
        scenarios = []
        for step in COMMIT_STEP_FILES:
            replicas = self._random.sample(self._random.choice(self._replica_groups), 2)
            scenarios += [
                Scenario(self._pause_processes, replicas[:1], step),
                Scenario(self._kill_processes, replicas, step),
                Scenario(self._kill_processes, replicas[:1] + self._coordinators, step),
                Scenario(self._wipe_node, replicas[:1], step),
                Scenario(self._wipe_during_pause, replicas[:1] + self._coordinators, step),
            ]
        self._random.shuffle(scenarios)
        return scenarios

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
            (self._wipe_node, choose_replica_group()),
            (self._wipe_coordinator, choose_coordinators(1)),
            (self._restore_process, choose_nodes(1)),
            (self._restore_process, choose_coordinators(1)),
        ]
        if isinstance(self._cluster, PartitionableCluster):
            sides = [
                [name for name in self._data_directories if get_segment(name) in segments]
                for segments in CUT_OFF_SEGMENTS
            ]
            scenarios += [(self._cut_off_processes, side) for side in sides if side]
        self._random.shuffle(scenarios)
        if zones := self._cluster.get_zones():  # The last scenarios run first.
            if isinstance(self._cluster, PartitionableCluster):
                scenarios.append((self._cut_off_zone, self._random.choice(zones)))
            scenarios.insert(self._random.randrange(len(scenarios)), (self._pause_zone, self._random.choice(zones)))
            scenarios.append((self._wipe_zone, self._random.choice(zones)))
        return [Scenario(*scenario) for scenario in scenarios]

    def _wipe_zone(self, process_ids: list[str]) -> None:
        killed_at = self._stop_processes(process_ids, signal.SIGKILL, ZONE_OUTAGE_SECONDS)
        for process_id in process_ids:
            shutil.rmtree(self._data_directories[process_id])
        self._write_fault(killed_at, "wipe", process_ids)
        self._start_processes(process_ids)

    def _pause_zone(self, process_ids: list[str]) -> None:
        self._pause_processes(process_ids, ZONE_OUTAGE_SECONDS)

    def _cut_off_zone(self, process_ids: list[str]) -> None:
        self._cut_off_processes(process_ids, ZONE_OUTAGE_SECONDS)

    def _pause_processes(self, process_ids, outage_seconds=None):
        started_at = self._stop_processes(process_ids, signal.SIGSTOP, outage_seconds)
        self._write_fault(started_at, "pause", process_ids)
        self._cluster.send_signal(process_ids, signal.SIGCONT)

    def _cut_off_processes(self, process_ids, outage_seconds=None):
        with self._cluster.cut_links(set(map(get_segment, process_ids))):
            started_at = time.time()
            time.sleep(outage_seconds or self._random.uniform(3, 10))
            self._write_fault(started_at, "partition", process_ids)

    def _kill_processes(self, process_ids):
        self._write_fault(self._stop_processes(process_ids, signal.SIGKILL), "kill", process_ids)
        self._start_processes(process_ids)

    def _wipe_node(self, node_ids: list[str]) -> None:
        self._wipe_process(node_ids)

    def _wipe_process(self, process_ids):
        """Wipes the first process. The others die earlier, so only it and a substitute have the last batches."""
        wiped_id, *partner_ids = process_ids
        partners_killed_at = self._stop_processes(partner_ids, signal.SIGKILL) if partner_ids else None
        killed_at = self._stop_processes([wiped_id], signal.SIGKILL)
        shutil.rmtree(self._data_directories[wiped_id])
        if partner_ids:
            self._write_fault(partners_killed_at, "kill", partner_ids)
        self._write_fault(killed_at, "wipe", [wiped_id])
        self._start_processes(process_ids)

    def _wipe_coordinator(self, coordinator_ids: list[str]) -> None:
        self._wipe_process(coordinator_ids)

    def _wipe_during_pause(self, process_ids):
        """Replaces the disk of the first process while the others are paused, so that they do not see it fail."""
        wiped_id, *paused_ids = process_ids
        paused_at = time.time()
        self._cluster.send_signal(paused_ids, signal.SIGSTOP)
        killed_at = self._stop_processes([wiped_id], signal.SIGKILL)
        shutil.rmtree(self._data_directories[wiped_id])
        self._write_fault(killed_at, "wipe", [wiped_id])
        started_at = time.time()
        self._cluster.start_processes([wiped_id])
        time.sleep(self._random.uniform(3, 10))
        self._write_fault(paused_at, "pause", paused_ids)
        self._cluster.send_signal(paused_ids, signal.SIGCONT)
        self._cluster.wait_until_ready()
        self._write_fault(started_at, "starting", [wiped_id])

    def _restore_process(self, process_ids):
        """Copies the data directory of a paused process, and later restarts it from that copy."""
        directory = self._data_directories[process_ids[0]]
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

    def _stop_processes(self, process_ids, signal_number, outage_seconds=None):
        """Sends the signal, and waits for `outage_seconds` or a random time. Returns the time of the signal."""
        signalled_at = time.time()
        self._cluster.send_signal(process_ids, signal_number)
        time.sleep(outage_seconds or self._random.uniform(3, 10))
        return signalled_at

    def _start_processes(self, process_ids):
        started_at = time.time()
        self._cluster.start_processes(process_ids)
        self._cluster.wait_until_ready()
        self._write_fault(started_at, "starting", process_ids)

    def _write_fault(self, started_at, kind, process_ids):
        print(
            f"{started_at:.3f} {time.time():.3f} {kind} {','.join(process_ids)}", file=self._timeline_file, flush=True
        )
