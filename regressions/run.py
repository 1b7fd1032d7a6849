#!/usr/bin/python3
"""Runs regression scripts side by side, each on its own cluster. See README.md."""

import argparse
import collections
import concurrent.futures
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import psutil

DIRECTORY = Path(__file__).resolve().parent
COHASH = os.environ.get("COHASH", str(DIRECTORY.parent / "bin" / "cohash"))
EXPECTATIONS = tomllib.loads((DIRECTORY / "expectations.toml").read_text())
BUG_EXIT_CODE = 1
NOT_TESTED_EXIT_CODE = 2
NOT_TESTED_PREFIX = "not tested: "
TRACEBACK_HEADER = "Traceback (most recent call last)"
UNSHARED_CORE_COUNT = 6
MAX_SCRIPTS_PER_CORE = 2
CLEANUP_TIMEOUT_SECONDS = 60
FAILURE_LINE_COUNT = 30
POLL_INTERVAL_SECONDS = 0.7
MIN_AVAILABLE_BYTES = 16 << 30
# A port is unbound between its selection and its process's start, when another script's cluster could take it.
NAMESPACE_COMMAND = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def get_name(path):
    return f"{path.parent.name}/{path.stem}"


def check_expectations(scripts: dict[str, Path]) -> None:
    if unknown_names := [name for names in EXPECTATIONS.values() for name in names if name not in scripts]:
        sys.exit(f"expectations.toml names scripts that do not exist: {unknown_names}")
    java_tests = {path.stem for path in DIRECTORY.parent.glob("*/src/test/java/**/*Test.java")}
    if unknown_tests := set(EXPECTATIONS["timing_dependent"].values()) - java_tests:
        sys.exit(f"expectations.toml names Java tests that do not exist: {sorted(unknown_tests)}")


def list_scripts(options: argparse.Namespace) -> list[Path]:
    """Without paths, returns either the timing-dependent scripts or all others, the slow ones first."""
    if options.paths:
        return [
            script.resolve()
            for path in options.paths
            for script in (sorted(path.glob("*.py")) if path.is_dir() else [path])
        ]
    scripts = {get_name(path): path for path in sorted(DIRECTORY.glob("*/*.py"))}
    check_expectations(scripts)
    names = [name for name in scripts if (name in EXPECTATIONS["timing_dependent"]) == options.timing_dependent]
    return [scripts[name] for name in sorted(names, key=lambda name: name not in EXPECTATIONS["slow"])]


def execute_script(path, options, cores, log, server_log_directory):
    """Returns the exit code, or None after a timeout."""
    environment = {
        **os.environ,
        "COHASH": COHASH,
        "COHASH_SERVER_LOGS": str(server_log_directory.resolve()),
        "PYTHONPATH": str(DIRECTORY),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, path, *["--control"] * options.control]
    if os.geteuid() == 0:
        command = [*NAMESPACE_COMMAND, *command]
    with subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log) as process:
        try:
            return process.wait(options.timeout)
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGINT)  # Lets the script stop its cluster.
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(CLEANUP_TIMEOUT_SECONDS)
            process.kill()
            return None


def classify_result(exit_code: int | None, output: str, is_open_bug: bool) -> str:
    """Python also exits with 1 after an exception, and with 2 if it cannot open the script."""
    if exit_code == 0:
        return "passed"
    if TRACEBACK_HEADER in output:
        return "failed"
    if exit_code == NOT_TESTED_EXIT_CODE and NOT_TESTED_PREFIX in output:
        return "skipped"
    return "expected failure" if is_open_bug and exit_code == BUG_EXIT_CODE else "failed"


def run_script(path, options, cores, log_suffix):
    name = get_name(path)
    log_path = options.log_directory / f"{name.replace('/', '-')}{log_suffix}.log"
    server_log_directory = log_path.with_suffix("")
    shutil.rmtree(server_log_directory, ignore_errors=True)
    start_time = time.monotonic()
    with open(log_path, "w") as log:
        exit_code = execute_script(path, options, cores, log, server_log_directory)
    is_open_bug = name in EXPECTATIONS["open_bugs"] and not options.control
    output = log_path.read_text(errors="replace")
    verdict = classify_result(exit_code, output, is_open_bug)
    if verdict in ("passed", "expected failure"):
        shutil.rmtree(server_log_directory, ignore_errors=True)
    lines = output.strip().splitlines()
    excerpt = "\n    ".join(line[:200] for line in lines[-(FAILURE_LINE_COUNT if verdict == "failed" else 1) :])
    remark = ", although it is listed as an open bug" if is_open_bug and verdict == "passed" else ""
    print(f"{verdict}{remark}: {name} ({time.monotonic() - start_time:.0f} s): {excerpt}", flush=True)
    return verdict


def choose_cores(core_count: int, max_scripts_per_core: int, assignments: list[list[int]]) -> list[int] | None:
    """Returns `core_count` cores for one more script, or None if it must wait. `assignments` are the running scripts'.

    Scripts wait for timeouts about half of the time. So once each core has a script,
    this admits a further one only if enough cores are idle, like `make -l`.
    """
    busy_percents = psutil.cpu_percent(POLL_INTERVAL_SECONDS, percpu=True)
    all_cores = os.sched_getaffinity(0)
    script_counts = collections.Counter(core for cores in assignments for core in cores)
    candidates = [core for core in all_cores if script_counts[core] < max_scripts_per_core]
    if len(candidates) < min(core_count, len(all_cores)):
        return None
    if assignments and psutil.virtual_memory().available < MIN_AVAILABLE_BYTES:
        return None
    idle_core_count = sum(1 - busy_percents[core] / 100 for core in candidates)
    if assignments and max(idle_core_count, len(all_cores) - len(script_counts)) < core_count:
        return None
    return sorted(candidates, key=lambda core: (script_counts[core], busy_percents[core]))[:core_count]


def needs_unshared_cores(path: Path) -> bool:
    return get_name(path) in (*EXPECTATIONS["timing_dependent"], *EXPECTATIONS["unshared_cores"])


def run_scripts(scripts: list[Path], options: argparse.Namespace, is_retry: bool = False) -> dict[Path, str]:
    """Returns the verdict of each script. A retry shares no core."""
    futures: dict[Path, concurrent.futures.Future[str]] = {}
    cores_by_path: dict[Path, list[int]] = {}
    with concurrent.futures.ThreadPoolExecutor(len(scripts) + 1) as executor:
        for path in sorted(scripts, key=lambda path: not needs_unshared_cores(path)):
            is_unshared = is_retry or needs_unshared_cores(path)
            core_count = max(options.cores, UNSHARED_CORE_COUNT) if is_unshared else options.cores
            cores = None
            while cores is None:
                assignments = [cores_by_path[other] for other, future in futures.items() if not future.done()]
                cores = choose_cores(core_count, 1 if is_unshared else MAX_SCRIPTS_PER_CORE, assignments)
            # Repeated, the cores count as full.
            cores_by_path[path] = cores * (MAX_SCRIPTS_PER_CORE if is_unshared else 1)
            futures[path] = executor.submit(run_script, path, options, cores, "-retry" * is_retry)
    return {path: future.result() for path, future in futures.items()}


def print_summary(verdicts: dict[Path, str], options: argparse.Namespace) -> None:
    counts = collections.Counter(verdicts.values())
    for path, verdict in verdicts.items():
        if verdict in ("failed", "skipped"):
            print(f"regressions: {verdict}: {get_name(path)}")
        elif verdict == "passed" and not options.control and get_name(path) in EXPECTATIONS["open_bugs"]:
            print(f"regressions: open bug that did not show: {get_name(path)}")
    print(f"Logs are in {options.log_directory}. Open bugs that failed as expected: {counts['expected failure']}.")
    print(f"regressions: {counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, help="scripts, or directories of scripts")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--timing-dependent", action="store_true", help="run the scripts that CI omits")
    parser.add_argument("--cores", type=int, default=3, help="cores per script")
    parser.add_argument("--timeout", type=int, default=600, help="seconds per script")
    parser.add_argument("--log-directory", type=Path)
    return parser.parse_args()


def main():
    options = parse_options()
    options.log_directory = options.log_directory or Path(tempfile.mkdtemp(prefix="cohash-regressions-"))
    options.log_directory.mkdir(parents=True, exist_ok=True)
    scripts = list_scripts(options)
    # Builds a stale checkout once, before the scripts would do so concurrently.
    subprocess.run([COHASH, "--version"], check=True, stdout=subprocess.DEVNULL)
    verdicts = run_scripts(scripts, options)
    # A skipped script has tested nothing, usually because it was too slow for its trigger. A failure is never retried.
    skipped_scripts = [path for path, verdict in verdicts.items() if verdict == "skipped"]
    verdicts |= run_scripts(skipped_scripts, options, is_retry=True)
    print_summary(verdicts, options)
    return int(not verdicts or not set(verdicts.values()) <= {"passed", "expected failure"})


if __name__ == "__main__":
    sys.exit(main())
