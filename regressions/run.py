#!/usr/bin/python3
"""Runs regression scripts side by side. See README.md."""

import argparse
import collections
import csv
import dataclasses
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import psutil
from execution import Outcome, Sandbox, SharedCluster, create_java_wrapper, execute_script
from jobs import DIRECTORY, DURATIONS_PATH, EXPECTATIONS, Job, create_jobs, create_retry_job, get_name, list_scripts
from scheduler import Allocation, MachineLoad, can_start_shared_script, choose_reserved_cores

COHASH = os.environ.get("COHASH", str(DIRECTORY.parent / "bin" / "cohash"))
BUG_EXIT_CODE = 1
NOT_TESTED_EXIT_CODE = 2
NOT_TESTED_PREFIX = "not tested: "
TRACEBACK_HEADER = "Traceback (most recent call last)"
FAILURE_LINE_COUNT = 30
POLL_INTERVAL_SECONDS = 0.25
LOAD_SAMPLE_COUNT = 6
MIN_AVAILABLE_MEMORY_FRACTION = 0.25


@dataclasses.dataclass(frozen=True)
class Result:
    verdict: str
    outcome: Outcome
    log_path: Path
    last_line: str


def write_durations(results: dict[Path, Result], output_path: Path) -> None:
    with output_path.open("w") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["script", "wall_seconds", "cpu_seconds"])
        for path, result in sorted(results.items()):
            writer.writerow([get_name(path), round(result.outcome.wall_seconds), round(result.outcome.cpu_seconds)])


def count_runnable_threads() -> int:
    """Excludes the calling thread. See proc_loadavg(5)."""
    return int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0]) - 1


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
        self.all_cores = frozenset(os.sched_getaffinity(0))
        self.idle_core_counts: collections.deque[float] = collections.deque(maxlen=LOAD_SAMPLE_COUNT)
        self.runnable_counts: collections.deque[int] = collections.deque(maxlen=LOAD_SAMPLE_COUNT)
        self.releases: dict[str, Future[str]] = {}
        self.running: dict[Future[dict[Path, Result]], tuple[Job, Allocation]] = {}

    def run_scripts(self, scripts: list[Path]) -> dict[Path, Result]:
        pending = create_jobs(scripts, self.options.cores, shares_clusters=not self.options.new_clusters)
        results: dict[Path, Result] = {}
        with ThreadPoolExecutor(1) as builder, ThreadPoolExecutor(len(scripts) + 1) as executor:
            for variable in dict.fromkeys(variable for job in pending for variable in sorted(job.release_variables)):
                self.releases[variable] = builder.submit(find_release, variable)
            while pending or self.running:
                load = self.measure_load()
                for future in [future for future in self.running if future.done()]:
                    job, _ = self.running.pop(future)
                    results |= future.result()
                    # A skipped script has tested nothing, usually because it was too slow for its trigger.
                    for path in job.paths:
                        if results[path].verdict == "skipped" and not job.is_retry:
                            pending.insert(0, create_retry_job(path, self.options.cores))
                if choice := self.choose_job(pending, load):
                    pending.remove(choice[0])
                    self.running[executor.submit(self.run_job, *choice)] = choice
        return results

    def measure_load(self) -> MachineLoad:
        busy_percents = psutil.cpu_percent(POLL_INTERVAL_SECONDS, percpu=True)
        self.idle_core_counts.append(sum(1 - busy_percents[core] / 100 for core in self.all_cores))
        self.runnable_counts.append(count_runnable_threads())
        memory = psutil.virtual_memory()
        return MachineLoad(
            # A short gap in the load admits no script.
            idle_core_count=min(self.idle_core_counts[-1], statistics.mean(self.idle_core_counts)),
            has_free_memory=memory.available > MIN_AVAILABLE_MEMORY_FRACTION * memory.total,
            runnable_threads_per_core=statistics.mean(self.runnable_counts) / len(busy_percents),
        )

    def choose_job(self, pending: list[Job], load: MachineLoad) -> tuple[Job, Allocation] | None:
        """Scripts with reserved cores have precedence, since only a few of them can run at a time."""
        ready = [job for job in pending if all(self.releases[name].done() for name in job.release_variables)]
        if not all(job.runs_last() for job in (*pending, *(job for job, _ in self.running.values()))):
            ready = [job for job in ready if not job.runs_last()]
        allocations = [allocation for _, allocation in self.running.values()]
        current_time = time.monotonic()
        job = next((job for job in ready if job.reserved_core_count), None)
        if job and (
            cores := choose_reserved_cores(job.reserved_core_count, self.all_cores, allocations, load, current_time)
        ):
            return job, Allocation(cores, True, current_time)
        job = next((job for job in ready if not job.reserved_core_count), None)
        if job and can_start_shared_script(self.all_cores, allocations, load, current_time):
            return job, Allocation(self.all_cores, False, current_time)
        return None

    def is_open_bug(self, path: Path) -> bool:
        return get_name(path) in EXPECTATIONS["open_bugs"] and not self.options.control

    def run_job(self, job: Job, allocation: Allocation) -> dict[Path, Result]:
        core_count = min(self.options.cores, len(allocation.cores))
        # C2 costs a short script more CPU time than its code saves.
        java_options = [f"-XX:ActiveProcessorCount={core_count}", *([] if job.uses_c2 else ["-XX:TieredStopAtLevel=1"])]
        with tempfile.TemporaryDirectory(prefix="cohash-jdk-") as java_home:
            create_java_wrapper(Path(java_home), java_options)
            environment = {
                **os.environ,
                **{variable: self.releases[variable].result() for variable in job.release_variables},
                "COHASH": COHASH,
                **({} if allocation.is_reserved else {"JAVA_HOME": java_home}),
                "PYTHONPATH": str(DIRECTORY),
                "PYTHONDONTWRITEBYTECODE": "1",
            }
            sandbox = Sandbox(environment, allocation.cores, has_priority=allocation.is_reserved)
            if job.cluster_arguments is None or len(job.paths) == 1:
                return {job.paths[0]: self.run_script(job.paths[0], sandbox, "-retry" * job.is_retry)}
            results: dict[Path, Result] = {}
            while remaining_paths := job.paths[len(results) :]:
                results |= self.run_on_shared_cluster(remaining_paths, job.cluster_arguments, sandbox)
            return results

    def run_on_shared_cluster(
        self, paths: tuple[Path, ...], cluster_arguments: tuple[str, ...], sandbox: Sandbox
    ) -> dict[Path, Result]:
        """Runs the first of `paths`, and further ones while they pass and the cluster can be reset."""
        cluster = SharedCluster(cluster_arguments, sandbox, self.get_log_path(paths[0], "-cluster"))
        results: dict[Path, Result] = {}
        try:
            for path in paths:
                if results:
                    cluster.reset_state()
                if not cluster.directory:
                    print(f"replaced the shared cluster before {get_name(path)}; see {cluster.log_path}", flush=True)
                    return results or {path: self.run_script(path, sandbox)}
                results[path] = self.run_script(path, sandbox, cluster=cluster)
                if results[path].verdict != "passed":
                    names = ", ".join(map(get_name, results))
                    print(f"{cluster.log_path.with_suffix('')} has the server logs of {names}", flush=True)
                    return results
        finally:
            cluster.stop_processes()
        shutil.rmtree(cluster.log_path.with_suffix(""), ignore_errors=True)
        return results

    def get_log_path(self, path: Path, suffix: str) -> Path:
        """The servers' logs go to the directory of the same name."""
        return self.options.log_directory.resolve() / f"{path.parent.name}-{path.stem}{suffix}.log"

    def run_script(
        self, path: Path, sandbox: Sandbox, suffix: str = "", cluster: SharedCluster | None = None
    ) -> Result:
        log_path = self.get_log_path(path, suffix)
        server_log_directory = log_path.with_suffix("")
        shutil.rmtree(server_log_directory, ignore_errors=True)
        command = [str(path), *["--control"] * self.options.control]
        outcome = execute_script(command, sandbox, log_path, self.options.timeout, cluster)
        output = log_path.read_text(errors="replace")
        verdict = classify_result(outcome.exit_code, output, self.is_open_bug(path))
        if verdict in ("passed", "expected failure"):
            shutil.rmtree(server_log_directory, ignore_errors=True)
        lines = [line[:200] for line in output.strip().splitlines()] or [""]
        if outcome.exit_code is None:
            lines.append(f"timed out after {self.options.timeout} s")
        excerpt = "\n    ".join(lines[-(FAILURE_LINE_COUNT if verdict == "failed" else 1) :])
        times = f"{outcome.wall_seconds:.0f} s, {outcome.cpu_seconds:.0f} s of CPU"
        print(f"{verdict}: {get_name(path)} ({times}): {excerpt}\n", end="", flush=True)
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
    parser.add_argument("--new-clusters", action="store_true", help="let no script use the cluster of another")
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
