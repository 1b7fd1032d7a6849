"""Decides when each script starts, and on which cores."""

import dataclasses

# Shared scripts keep the other cores, however busy those with reserved cores are.
MAX_RESERVED_FRACTION = 0.75
MIN_UNRESERVED_CORE_COUNT = 2
# So many shared scripts run even if other programs keep every core busy.
MIN_SCRIPTS_PER_CORE = 0.1
MAX_SCRIPTS_PER_CORE = 1.5
MIN_IDLE_FRACTION = 0.05
# A script begins by starting a cluster, whose load shows in the idle time only after this delay.
START_DELAY_SECONDS = 1.5
START_CORE_COUNT = 1.5


@dataclasses.dataclass(frozen=True)
class MachineLoad:
    idle_core_count: float
    has_free_memory: bool


@dataclasses.dataclass(frozen=True)
class Allocation:
    cores: frozenset[int]
    is_reserved: bool
    start_time: float


def choose_reserved_cores(
    core_count: int, all_cores: frozenset[int], running: list[Allocation], load: MachineLoad
) -> frozenset[int] | None:
    """Returns `core_count` cores that no other script has reserved, or None if the script must wait."""
    reserved_cores = {core for allocation in running if allocation.is_reserved for core in allocation.cores}
    total_count = len(reserved_cores) + core_count
    if running and (not load.has_free_memory or len(all_cores) - total_count < MIN_UNRESERVED_CORE_COUNT):
        return None
    if reserved_cores and total_count > MAX_RESERVED_FRACTION * len(all_cores):
        return None
    return frozenset(sorted(all_cores - reserved_cores)[:core_count])


def can_start_shared_script(
    all_cores: frozenset[int], running: list[Allocation], load: MachineLoad, current_time: float
) -> bool:
    """Many scripts mostly wait for timeouts, so this admits one whenever cores are idle, like `make -l`."""
    if not running:
        return True
    reserved_count = sum(len(allocation.cores) for allocation in running if allocation.is_reserved)
    if not load.has_free_memory or (reserved_count and len(all_cores) - reserved_count < MIN_UNRESERVED_CORE_COUNT):
        return False
    if len(running) >= MAX_SCRIPTS_PER_CORE * len(all_cores):
        return False
    starting_count = sum(current_time - allocation.start_time < START_DELAY_SECONDS for allocation in running)
    if len(running) < MIN_SCRIPTS_PER_CORE * len(all_cores) and not starting_count:
        return True
    return load.idle_core_count - START_CORE_COUNT * starting_count >= max(0.5, MIN_IDLE_FRACTION * len(all_cores))
