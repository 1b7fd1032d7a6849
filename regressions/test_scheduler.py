"""Tests that the scheduler neither stalls nor starves a script."""

import unittest

from scheduler import Allocation, MachineLoad, can_start_shared_script, choose_reserved_cores

IDLE = MachineLoad(idle_core_count=32, has_free_memory=True, runnable_threads_per_core=1)
BUSY = MachineLoad(idle_core_count=0, has_free_memory=True, runnable_threads_per_core=1)
WITHOUT_MEMORY = MachineLoad(idle_core_count=32, has_free_memory=False, runnable_threads_per_core=1)
CONGESTED = MachineLoad(idle_core_count=3, has_free_memory=True, runnable_threads_per_core=4)
CURRENT_TIME = 100


def reserve_all_cores(all_cores: frozenset[int], load: MachineLoad = IDLE) -> list[Allocation]:
    running: list[Allocation] = []
    while cores := choose_reserved_cores(6, all_cores, running, load, CURRENT_TIME):
        running.append(Allocation(cores, True, 0))
    return running


def count_admitted_scripts(load: MachineLoad, start_time: float) -> int:
    all_cores = frozenset(range(32))
    running: list[Allocation] = []
    while can_start_shared_script(all_cores, running, load, CURRENT_TIME):
        running.append(Allocation(all_cores, False, start_time))
    return len(running)


class SchedulerTest(unittest.TestCase):
    def test_reserved_cores_are_disjoint_and_leave_a_quarter(self) -> None:
        running = reserve_all_cores(frozenset(range(32)))
        self.assertEqual(sorted(core for allocation in running for core in allocation.cores), list(range(24)))

    def test_busy_machine_runs_one_reserved_script(self) -> None:
        self.assertEqual(len(reserve_all_cores(frozenset(range(32)), BUSY)), 1)

    def test_reserved_script_runs_alone_on_small_machine(self) -> None:
        all_cores = frozenset({4, 5})
        running = reserve_all_cores(all_cores)
        self.assertEqual([allocation.cores for allocation in running], [all_cores])
        self.assertFalse(can_start_shared_script(all_cores, running, IDLE, CURRENT_TIME))
        self.assertIsNone(choose_reserved_cores(6, all_cores, [Allocation(all_cores, False, 0)], IDLE, CURRENT_TIME))

    def test_shared_script_count_depends_on_load(self) -> None:
        self.assertEqual(count_admitted_scripts(WITHOUT_MEMORY, start_time=0), 1)
        self.assertEqual(count_admitted_scripts(BUSY, start_time=0), 4)
        self.assertEqual(count_admitted_scripts(CONGESTED, start_time=0), 4)
        self.assertEqual(count_admitted_scripts(IDLE, start_time=0), 48)

    def test_starting_scripts_count_as_load(self) -> None:
        self.assertEqual(count_admitted_scripts(IDLE, start_time=CURRENT_TIME), 21)
