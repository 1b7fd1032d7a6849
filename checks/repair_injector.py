"""Injects the faults after which a cluster repairs or moves replicas: damaged and full disks, and replaced nodes."""

import resource
import shutil
import signal
import time
from collections.abc import Callable
from random import Random
from typing import TextIO

from client import Endpoint
from fault_injector import FaultInjector, Scenario
from local_cluster import LocalCluster

REPAIR_GRACE_SECONDS = 12


class RepairInjector(FaultInjector):
    """Nodes come and go, so each scenario chooses its processes only when it starts."""

    def __init__(
        self, cluster: LocalCluster, random: Random, timeline_file: TextIO, record_placement: Callable[[Endpoint], None]
    ) -> None:
        super().__init__(cluster, random, timeline_file)
        self._record_placement = record_placement
        self._pending_faults: list[Callable[[list[str]], None]] = []

    def _create_scenarios(self) -> list[Scenario]:
        self._read_membership()
        targets = {
            self._damage_files: self._random.sample(self._nodes, 1),
            self._replace_node: self._random.sample(self._nodes, 1),
            self._replace_dead_node: self._random.sample(self._nodes, 1),
            self._rebuild_node: self._random.sample(self._nodes, 1),
            self._fill_node_disks: self._choose_subset(self._nodes),
            self._fill_coordinator_disk: self._random.sample(self._coordinators, 1),
        }
        self._pending_faults = self._pending_faults or self._random.sample(list(targets), len(targets))
        inject_fault = self._pending_faults.pop()
        return [Scenario(inject_fault, targets[inject_fault])]

    def _choose_subset(self, process_ids: list[str]) -> list[str]:
        """Returns one process in half of the calls, so that loads go on, and otherwise up to all but one."""
        return self._random.sample(process_ids, self._random.choice([1, self._random.randrange(1, len(process_ids))]))

    def _damage_files(self, node_ids: list[str]) -> None:
        """Inverts a byte in about half of the files. The node may never read it, so it is wiped afterwards."""
        directory = self._data_directories[node_ids[0]]
        killed_at = self._stop_processes(node_ids, signal.SIGKILL)
        positions = Random(self._random.random())
        for path in sorted(path for path in directory.rglob("*") if path.is_file()):
            if (content := bytearray(path.read_bytes())) and positions.random() < 0.5:
                content[positions.randrange(len(content))] ^= 0xFF
                path.write_bytes(content)
        self._write_fault(killed_at, "kill", node_ids)
        started_at = time.time()
        self._cluster.run_command("start")
        time.sleep(self._random.uniform(5, 10))
        self._write_fault(started_at, "damaged_disk", node_ids)
        self._wipe_process(node_ids)

    def _replace_node(self, node_ids: list[str]) -> None:
        """Adds a node, restarts some while replicas move to it, and decommissions another."""
        self._cluster.run_command("add-nodes", 1)
        self._kill_processes(self._choose_subset(self._nodes))
        self._remove_node(node_ids[0])

    def _replace_dead_node(self, node_ids: list[str]) -> None:
        killed_at = self._stop_processes(node_ids, signal.SIGKILL)
        shutil.rmtree(self._data_directories[node_ids[0]])
        self._cluster.run_command("add-nodes", 1)
        self._remove_node(node_ids[0])
        self._write_fault(killed_at, "destroy", node_ids)

    def _remove_node(self, node_id: str) -> None:
        self._cluster.run_command("remove-node", node_id)
        self._cluster.wait_until_ready()
        self._record_placement(self._cluster.get_endpoints()[0])

    def _rebuild_node(self, node_ids: list[str]) -> None:
        """Pauses other processes at about the start of the rebuild. The node returns with its disk or without."""
        killed_at = self._stop_processes(node_ids, signal.SIGKILL)
        if self._random.random() < 0.5:
            shutil.rmtree(self._data_directories[node_ids[0]])
        time.sleep(max(0, killed_at + REPAIR_GRACE_SECONDS + self._random.uniform(0, 2) - time.time()))
        other_nodes = [node_id for node_id in self._nodes if node_id not in node_ids]
        self._pause_processes(self._choose_subset(self._random.choice([other_nodes, self._coordinators])))
        self._cluster.wait_until_ready()
        self._record_placement(self._cluster.get_endpoints()[0])
        self._write_fault(killed_at, "kill", node_ids)
        started_at = time.time()
        self._cluster.run_command("start")
        self._write_fault(started_at, "starting", node_ids)

    def _fill_node_disks(self, node_ids: list[str]) -> None:
        self._fill_disks(node_ids)
        self._limit_file_size(node_ids, resource.RLIM_INFINITY)

    def _fill_coordinator_disk(self, coordinator_ids: list[str]) -> None:
        """docs/operations.md asks for a restart of a coordinator whose disk was full."""
        self._fill_disks(coordinator_ids)
        self._kill_processes(coordinator_ids)

    def _fill_disks(self, process_ids: list[str]) -> None:
        """Limits files to between 1 byte and 512 KiB, so that writes fail at different steps, some halfway."""
        started_at = time.time()
        self._limit_file_size(process_ids, 1 << self._random.randrange(20))
        time.sleep(self._random.uniform(3, 10))
        self._write_fault(started_at, "full_disk", process_ids)

    def _limit_file_size(self, process_ids: list[str], byte_count: int) -> None:
        processes = self._cluster.get_processes()
        for process_id in process_ids:
            resource.prlimit(processes[process_id]["pid"], resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))
