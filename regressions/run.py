#!/usr/bin/python3
"""Runs regression scripts side by side, each on its own cluster. See README.md."""

import argparse
import collections
import csv
import dataclasses
import math
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import psutil
from execution import DIRECTORY, Invocation, Outcome, execute_script, find_java_home, get_niceness_increment
from scheduler import Allocation, MachineLoad, can_start_shared_script, choose_reserved_cores

COHASH = os.environ.get("COHASH", str(DIRECTORY.parent / "bin" / "cohash"))
EXPECTATIONS = tomllib.loads((DIRECTORY / "expectations.toml").read_text())
DURATIONS_PATH = DIRECTORY / "durations.csv"
BUG_EXIT_CODE = 1
NOT_TESTED_EXIT_CODE = 2
NOT_TESTED_PREFIX = "not tested: "
TRACEBACK_HEADER = "Traceback (most recent call last)"
RELEASE_VARIABLE_PATTERN = re.compile(r"COHASH_FORMAT_\d+")
UNSHARED_CORE_COUNT = 6
FAILURE_LINE_COUNT = 30
POLL_INTERVAL_SECONDS = 0.25
MIN_AVAILABLE_MEMORY_FRACTION = 0.25


@dataclasses.dataclass(frozen=True)
class Job:
    path: Path
    # 0 if the script shares all cores with the others.
    reserved_core_count: int
    release_variables: frozenset[str]
    is_retry: bool = False


@dataclasses.dataclass(frozen=True)
class Result:
    verdict: str
    outcome: Outcome
    log_path: Path
    last_line: str


def get_name(path: Path) -> str:
    return f"{path.parent.name}/{path.stem}"


def check_expectations(scripts: dict[str, Path]) -> None:
    if unknown_names := [name for names in EXPECTATIONS.values() for name in names if name not in scripts]:
        sys.exit(f"expectations.toml names scripts that do not exist: {unknown_names}")
    java_tests = {path.stem for path in DIRECTORY.parent.glob("*/src/test/java/**/*Test.java")}
    if unknown_tests := set(EXPECTATIONS["timing_dependent"].values()) - java_tests:
        sys.exit(f"expectations.toml names Java tests that do not exist: {sorted(unknown_tests)}")


def list_scripts(paths: list[Path], is_timing_dependent: bool) -> list[Path]:
    """Without `paths`, returns either the timing-dependent scripts or all others."""
    if paths:
        files = (file for path in paths for file in (sorted(path.glob("*.py")) if path.is_dir() else [path]))
        return list(dict.fromkeys(file.resolve() for file in files))
    scripts = {get_name(path): path for path in sorted(DIRECTORY.glob("*/*.py"))}
    check_expectations(scripts)
    return [path for name, path in scripts.items() if (name in EXPECTATIONS["timing_dependent"]) == is_timing_dependent]


def sort_longest_first(scripts: list[Path]) -> list[Path]:
    """A script that durations.csv lacks may be long, so it starts first."""
    with DURATIONS_PATH.open() as file:
        wall_seconds = {row["script"]: float(row["wall_seconds"]) for row in csv.DictReader(file)}
    return sorted(scripts, key=lambda path: -wall_seconds.get(get_name(path), math.inf))


def write_durations(results: dict[Path, Result], output_path: Path) -> None:
    with output_path.open("w") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["script", "wall_seconds", "cpu_seconds"])
        for path, result in sorted(results.items()):
            writer.writerow([get_name(path), round(result.outcome.wall_seconds), round(result.outcome.cpu_seconds)])


def create_job(path: Path, core_count: int) -> Job:
    name = get_name(path)
    if name in (*EXPECTATIONS["timing_dependent"], *EXPECTATIONS["unshared_cores"]):
        reserved_core_count = max(core_count, UNSHARED_CORE_COUNT)
    else:
        reserved_core_count = core_count if path.parent.name == "deadlines" or name in EXPECTATIONS["pinned"] else 0
    return Job(path, reserved_core_count, frozenset(RELEASE_VARIABLE_PATTERN.findall(path.read_text())))


def choose_java_options(job: Job, core_count: int) -> list[str]:
    """The C2 compiler costs a short script more CPU time than its code saves."""
    if job.reserved_core_count:
        return []
    uses_c2 = get_name(job.path) in EXPECTATIONS["optimizing_compiler"]
    return [f"-XX:ActiveProcessorCount={core_count}", *([] if uses_c2 else ["-XX:TieredStopAtLevel=1"])]


def find_release(variable: str) -> str:
    """Returns the `bin/cohash` for a variable such as COHASH_FORMAT_4. It is built unless the variable is set."""
    command = [str(DIRECTORY.parent / "bin" / "build-release"), variable.rpartition("_")[2]]
    return os.environ.get(variable) or subprocess.check_output(command, text=True).strip()


def classify_result(exit_code: int | None, output: str, is_open_bug: bool) -> str:
    """Python also exits with 1 after an exception, and with 2 if it cannot open the script."""
    if exit_code == 0:
        return "passed"
    if TRACEBACK_HEADER in output:
        return "failed"
    if exit_code == NOT_TESTED_EXIT_CODE and NOT_TESTED_PREFIX in output:
        return "skipped"
    return "expected failure" if is_open_bug and exit_code == BUG_EXIT_CODE else "failed"


class Runner:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.java_home = find_java_home()
        self.all_cores = frozenset(os.sched_getaffinity(0))
        self.releases: dict[str, Future[str]] = {}
        self.running: dict[Future[Result], tuple[Job, Allocation]] = {}

    def run_scripts(self, scripts: list[Path]) -> dict[Path, Result]:
        pending = [create_job(path, self.options.cores) for path in sort_longest_first(scripts)]
        results: dict[Path, Result] = {}
        with ThreadPoolExecutor(1) as builder, ThreadPoolExecutor(len(scripts) + 1) as executor:
            for variable in dict.fromkeys(variable for job in pending for variable in sorted(job.release_variables)):
                self.releases[variable] = builder.submit(find_release, variable)
            while pending or self.running:
                load = self.measure_load()
                for future in [future for future in self.running if future.done()]:
                    job, _ = self.running.pop(future)
                    results[job.path] = future.result()
                    # A skipped script has tested nothing, usually because it was too slow for its trigger.
                    if results[job.path].verdict == "skipped" and not job.is_retry:
                        core_count = max(self.options.cores, UNSHARED_CORE_COUNT)
                        pending.insert(0, dataclasses.replace(job, reserved_core_count=core_count, is_retry=True))
                if choice := self.choose_job(pending, load):
                    pending.remove(choice[0])
                    self.running[executor.submit(self.run_job, *choice)] = choice
        return results

    def measure_load(self) -> MachineLoad:
        """Time that goes to programs with a lower priority than the scripts' counts as idle."""
        counts_nice_time = os.nice(0) + get_niceness_increment(has_priority=False) <= 0
        first_times = psutil.cpu_times(percpu=True)
        time.sleep(POLL_INTERVAL_SECONDS)
        last_times = psutil.cpu_times(percpu=True)
        idle_seconds = sum(
            getattr(last_times[core], state) - getattr(first_times[core], state)
            for core in self.all_cores
            for state in (("idle", "nice") if counts_nice_time else ("idle",))
        )
        memory = psutil.virtual_memory()
        return MachineLoad(
            idle_core_count=idle_seconds / POLL_INTERVAL_SECONDS,
            has_free_memory=memory.available > MIN_AVAILABLE_MEMORY_FRACTION * memory.total,
        )

    def choose_job(self, pending: list[Job], load: MachineLoad) -> tuple[Job, Allocation] | None:
        """Scripts with reserved cores have precedence, since only a few of them can run at a time."""
        ready = [job for job in pending if all(self.releases[name].done() for name in job.release_variables)]
        allocations = [allocation for _, allocation in self.running.values()]
        current_time = time.monotonic()
        job = next((job for job in ready if job.reserved_core_count), None)
        if job and (cores := choose_reserved_cores(job.reserved_core_count, self.all_cores, allocations, load)):
            return job, Allocation(cores, True, current_time)
        job = next((job for job in ready if not job.reserved_core_count), None)
        if job and can_start_shared_script(self.all_cores, allocations, load, current_time):
            return job, Allocation(self.all_cores, False, current_time)
        return None

    def is_open_bug(self, path: Path) -> bool:
        return get_name(path) in EXPECTATIONS["open_bugs"] and not self.options.control

    def run_job(self, job: Job, allocation: Allocation) -> Result:
        name = get_name(job.path)
        log_path = self.options.log_directory.resolve() / f"{name.replace('/', '-')}{'-retry' * job.is_retry}.log"
        server_log_directory = log_path.with_suffix("")
        shutil.rmtree(server_log_directory, ignore_errors=True)
        invocation = Invocation(
            command=[sys.executable, str(job.path), *["--control"] * self.options.control],
            environment={
                **{variable: self.releases[variable].result() for variable in job.release_variables},
                "COHASH": COHASH,
                "COHASH_SERVER_LOGS": str(server_log_directory),
                "PYTHONPATH": str(DIRECTORY),
                "PYTHONDONTWRITEBYTECODE": "1",
            },
            java_options=choose_java_options(job, min(self.options.cores, len(self.all_cores))),
            cores=allocation.cores,
            has_priority=allocation.is_reserved,
            log_path=log_path,
            timeout_seconds=self.options.timeout,
        )
        outcome = execute_script(invocation, self.java_home)
        output = log_path.read_text(errors="replace")
        verdict = classify_result(outcome.exit_code, output, self.is_open_bug(job.path))
        if verdict in ("passed", "expected failure"):
            shutil.rmtree(server_log_directory, ignore_errors=True)
        lines = [line[:200] for line in output.strip().splitlines()] or [""]
        if outcome.exit_code is None:
            lines.append(f"timed out after {self.options.timeout} s")
        excerpt = "\n    ".join(lines[-(FAILURE_LINE_COUNT if verdict == "failed" else 1) :])
        times = f"{outcome.wall_seconds:.0f} s, {outcome.cpu_seconds:.0f} s of CPU"
        print(f"{verdict}: {name} ({times}): {excerpt}\n", end="", flush=True)
        return Result(verdict, outcome, log_path, lines[-1])

    def print_summary(self, results: dict[Path, Result]) -> None:
        for path, result in sorted(results.items()):
            if result.verdict in ("failed", "skipped"):
                print(f"regressions: {result.verdict}: {get_name(path)}: {result.last_line} (see {result.log_path})")
            elif result.verdict == "passed" and self.is_open_bug(path):
                print(f"regressions: open bug that did not show: {get_name(path)}")
        counts = collections.Counter(result.verdict for result in results.values())
        cpu_seconds = sum(result.outcome.cpu_seconds for result in results.values())
        print(f"Logs and durations.csv are in {self.options.log_directory}. CPU time: {cpu_seconds:.0f} s.")
        print(f"Open bugs that failed as expected: {counts['expected failure']}.")
        print(f"regressions: {counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, help="scripts, or directories of scripts")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--timing-dependent", action="store_true", help="run the scripts that CI omits")
    parser.add_argument("--cores", type=int, default=3, help="cores that each script's JVMs are sized for")
    parser.add_argument("--timeout", type=int, default=600, help="seconds per script")
    parser.add_argument("--log-directory", type=Path)
    options = parser.parse_args()
    if missing_paths := [str(path) for path in options.paths if not path.exists()]:
        parser.error(f"these paths do not exist: {', '.join(missing_paths)}")
    return options


def main() -> int:
    options = parse_options()
    options.log_directory = options.log_directory or Path(tempfile.mkdtemp(prefix="cohash-regressions-"))
    options.log_directory.mkdir(parents=True, exist_ok=True)
    scripts = list_scripts(options.paths, options.timing_dependent)
    # Builds a stale checkout once, before the scripts would do so concurrently.
    subprocess.run([COHASH, "--version"], check=True, stdout=subprocess.DEVNULL)
    runner = Runner(options)
    results = runner.run_scripts(scripts)
    write_durations(results, options.log_directory / DURATIONS_PATH.name)
    runner.print_summary(results)
    return int(not results or any(result.verdict not in ("passed", "expected failure") for result in results.values()))


if __name__ == "__main__":
    sys.exit(main())
