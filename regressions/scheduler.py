"""Decides when each script starts, and on which cores."""

import dataclasses

# Shared scripts keep the other cores, however busy those with reserved cores are.
MAX_RESERVED_FRACTION = 0.75
MIN_UNRESERVED_CORE_COUNT = 2
# So many shared scripts run even if other programs keep every core busy.
MIN_SCRIPTS_PER_CORE = 0.1
MAX_SCRIPTS_PER_CORE = 1.5
MIN_IDLE_FRACTION = 0.04
# Reserved cores idle in gaps too short for the kernel to fill, even while threads queue on the other cores.
MAX_RUNNABLE_THREADS_PER_CORE = 2
# A script begins by starting a cluster, whose load shows in the idle time only after this delay.
START_DELAY_SECONDS = 1.5
START_CORE_COUNT = 1.5


@dataclasses.dataclass(frozen=True)
class MachineLoad:
    idle_core_count: float
    has_free_memory: bool
    # Of the whole machine.
    runnable_threads_per_core: float


@dataclasses.dataclass(frozen=True)
class Allocation:
    cores: frozenset[int]
    is_reserved: bool
    start_time: float


def count_starting_scripts(running: list[Allocation], current_time: float) -> int:
    return sum(current_time - allocation.start_time < START_DELAY_SECONDS for allocation in running)


def has_idle_cores(
    all_cores: frozenset[int], running: list[Allocation], load: MachineLoad, current_time: float
) -> bool:
    idle_core_count = load.idle_core_count - START_CORE_COUNT * count_starting_scripts(running, current_time)
    is_congested = load.runnable_threads_per_core > MAX_RUNNABLE_THREADS_PER_CORE
    return not is_congested and idle_core_count >= max(0.5, MIN_IDLE_FRACTION * len(all_cores))


def choose_reserved_cores(
    core_count: int, all_cores: frozenset[int], running: list[Allocation], load: MachineLoad, current_time: float
) -> frozenset[int] | None:
    """Returns `core_count` cores that no other script has reserved, or None if the script must wait."""
    reserved_cores = {core for allocation in running if allocation.is_reserved for core in allocation.cores}
    total_count = len(reserved_cores) + core_count
    if running and (not load.has_free_memory or len(all_cores) - total_count < MIN_UNRESERVED_CORE_COUNT):
        return None
    if reserved_cores and total_count > MAX_RESERVED_FRACTION * len(all_cores):
        return None
    # With their priority, several such scripts would starve the programs that already fill the machine.
    if reserved_cores and not has_idle_cores(all_cores, running, load, current_time):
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
    if len(running) < MIN_SCRIPTS_PER_CORE * len(all_cores) and not count_starting_scripts(running, current_time):
        return True
    return has_idle_cores(all_cores, running, load, current_time)
