"""What the injected faults and the placement imply, independently of what the server reports.

Each line of a timeline is `START END KIND PROCESSES [PEERS]`; `#` starts a comment. START and END are Unix seconds
on the client's clock, and END may be `inf`. PROCESSES and PEERS are comma-separated: node-7,coordinator-0.
"""

import bisect
from dataclasses import dataclass

# The processes certainly do nothing from START to END.
STOPPING_KINDS = {"kill", "pause", "power_loss", "wipe", "destroy"}
# The processes may or may not respond in time.
DEGRADING_KINDS = {"starting", "slow_disk", "slow_network", "full_disk", "damaged_disk"}
# No request between PROCESSES and PEERS gets its response. PEERS defaults to all other servers; the client is cut
# off only if it is named, as `client`.
PARTITION_KINDS = {"partition", "one_way_partition"}
# These excuse nothing.
HARMLESS_KINDS = {"clock_skew"}


@dataclass(frozen=True)
class Tolerances:
    clock_margin_seconds: float
    recovery_seconds: float
    latency_margin_seconds: float


@dataclass(frozen=True)
class Fault:
    start: float
    end: float
    kind: str
    processes: frozenset
    peers: frozenset | None = None


def parse_faults(lines):
    faults = []
    for line in lines:
        if fields := line.partition("#")[0].split():
            start, end, kind, *sides = fields
            if kind not in STOPPING_KINDS | DEGRADING_KINDS | PARTITION_KINDS | HARMLESS_KINDS:
                raise ValueError(f"unknown fault kind {kind!r} in the timeline line {line!r}")
            faults.append(Fault(float(start), float(end), kind, *(frozenset(side.split(",")) for side in sides)))
    return sorted((fault for fault in faults if fault.kind not in HARMLESS_KINDS), key=lambda fault: fault.start)


@dataclass(frozen=True)
class Availability:
    """Bounds on what one coordinator could reach throughout a period."""

    is_coordinator_healthy: bool
    are_all_coordinators_healthy: bool
    minimum_partition_count: int
    maximum_partition_count: int
    minimum_node_count: int
    maximum_node_count: int


class Timeline:
    def __init__(self, faults, tolerances, history):
        self.tolerances = tolerances
        self._faults = faults
        self._placements = sorted(history["placement"], key=lambda placement: placement["time"])
        self._stalls = history["stall"]
        self.partition_count = sum(count for _, count in self._placements[0]["replica_groups"])
        self._coordinators = {f"coordinator-{index}" for index in range(history["header"][0]["coordinator_count"])}
        self._replica_groups = {
            frozenset(nodes) for placement in self._placements for nodes, _ in placement["replica_groups"]
        }
        self._nodes = set().union(*self._replica_groups)
        for fault in faults:
            if unknown := (fault.processes | (fault.peers or set())) - self._nodes - self._coordinators - {"client"}:
                raise ValueError(f"the timeline names {sorted(unknown)}, which the history's placement lacks")
        self._recovery_times = {
            (fault, process): self._get_recovery_time(fault, process) for fault in faults for process in fault.processes
        }

    def get_availability(self, coordinator, start, end):
        suspect = self._get_suspect_processes(coordinator, start, end)
        unreachable = self._get_unreachable_processes(coordinator, start, end)
        placements = self._get_placements(start, end)
        minimum_count = min(_count_partitions(placement, suspect) for placement in placements)
        maximum_count = max(_count_partitions(placement, unreachable) for placement in placements)
        if any(placement != placements[0] for placement in placements):  # Replicas moved at an unknown time.
            maximum_count = self.partition_count
        return Availability(
            coordinator not in suspect,
            not self._coordinators & suspect,
            minimum_count,
            maximum_count,
            len(self._nodes - suspect),
            len(self._nodes - unreachable),
        )

    def has_disk_fault(self, start: float, end: float) -> bool:
        """Returns whether some disk may have been full or damaged at some time in the period."""
        margin = self.tolerances.clock_margin_seconds
        return any(
            fault.start - margin <= end and start <= fault.end + self.tolerances.recovery_seconds + margin
            for fault in self._faults
            if fault.kind in ("full_disk", "damaged_disk")
        )

    def get_stall_seconds(self, start, end):
        """Returns for how much of the period the recorder did not run."""
        return sum(max(0, min(end, stall["ended_at"]) - max(start, stall["started_at"])) for stall in self._stalls)

    def _get_suspect_processes(self, coordinator, start, end):
        """Returns the processes that may fail to serve `coordinator` at some time in the period."""
        margin, suspect = self.tolerances.clock_margin_seconds, set()
        for fault in self._faults:
            if fault.start - margin > end:
                break
            if fault.kind not in PARTITION_KINDS:
                suspect |= {
                    process for process in fault.processes if self._recovery_times[fault, process] + margin >= start
                }
            elif fault.end + self.tolerances.recovery_seconds + margin >= start:
                sides = self._get_sides(fault)
                suspect |= set().union(*(side for side in sides if coordinator not in side))
                if "client" in suspect and any(coordinator in side for side in sides):
                    suspect.add(coordinator)
                suspect.discard("client")
        return suspect

    def _get_unreachable_processes(self, coordinator, start, end):
        """Returns the processes that certainly cannot serve `coordinator` at any time in the period."""
        margin, unreachable = self.tolerances.clock_margin_seconds, set()
        for fault in self._faults:
            if fault.start + margin <= start and end <= fault.end - margin:
                if fault.kind in STOPPING_KINDS:
                    unreachable |= fault.processes
                elif fault.kind in PARTITION_KINDS:
                    first_side, second_side = self._get_sides(fault)
                    if first_side | second_side >= self._nodes | self._coordinators:  # No process can relay.
                        unreachable |= second_side if coordinator in first_side else first_side
        return unreachable

    def _get_sides(self, fault):
        return fault.processes, fault.peers or (self._nodes | self._coordinators) - fault.processes

    def _get_recovery_time(self, fault, process):
        """A process catches up from its partners and the coordinators, so faults of those delay its recovery."""
        dependencies = self._coordinators.union(*(group for group in self._replica_groups if process in group))
        recovery_time = fault.end + self.tolerances.recovery_seconds
        for other in self._faults:
            if other.start <= recovery_time and other.processes & dependencies:
                recovery_time = max(recovery_time, other.end + self.tolerances.recovery_seconds)
        return recovery_time

    def _get_placements(self, start, end):
        """Returns the placements from the last one before the period to the first one after it."""
        first_index = bisect.bisect(self._placements, start, key=lambda placement: placement["time"]) - 1
        last_index = bisect.bisect(self._placements, end, key=lambda placement: placement["time"])
        return [
            sorted(placement["replica_groups"]) for placement in self._placements[max(first_index, 0) : last_index + 1]
        ]


def _count_partitions(replica_groups, excluded_processes):
    return sum(count for nodes, count in replica_groups if not excluded_processes.issuperset(nodes))
