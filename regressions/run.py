#!/usr/bin/python3
"""Runs regression scripts side by side, each on its own cluster. See README.md."""

import argparse
import collections
import concurrent.futures
import contextlib
import os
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
NOT_TESTED_EXIT_CODE = 2
CLEANUP_TIMEOUT_SECONDS = 60
FAILURE_LINE_COUNT = 30
POLL_INTERVAL_SECONDS = 0.7
MIN_AVAILABLE_BYTES = 16 << 30
# A port is unbound between its selection and its process's start, when another script's cluster could take it.
NAMESPACE_COMMAND = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def get_name(path):
    return f"{path.parent.name}/{path.stem}"


def list_scripts(paths):
    """Without `paths`, returns every script whose result does not depend on timing, the slow ones first."""
    if paths:
        return [
            script.resolve() for path in paths for script in (sorted(path.glob("*.py")) if path.is_dir() else [path])
        ]
    scripts = {get_name(path): path for path in sorted(DIRECTORY.glob("*/*.py"))}
    if unknown_names := [name for names in EXPECTATIONS.values() for name in names if name not in scripts]:
        sys.exit(f"expectations.toml names scripts that do not exist: {unknown_names}")
    names = [name for name in scripts if name not in EXPECTATIONS["timing_dependent"]]
    return [scripts[name] for name in sorted(names, key=lambda name: name not in EXPECTATIONS["slow"])]


def execute_script(path, options, cores, log):
    """Returns the exit code, or None after a timeout."""
    environment = {**os.environ, "COHASH": COHASH, "PYTHONPATH": str(DIRECTORY), "PYTHONDONTWRITEBYTECODE": "1"}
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


def classify_exit_code(exit_code, is_open_bug):
    if exit_code == NOT_TESTED_EXIT_CODE:
        return "skipped"
    if exit_code == 0:
        return "passed"
    return "expected failure" if is_open_bug else "failed"


def run_script(path, options, cores):
    name = get_name(path)
    log_path = options.log_directory / f"{name.replace('/', '-')}.log"
    start_time = time.monotonic()
    with open(log_path, "w") as log:
        exit_code = execute_script(path, options, cores, log)
    is_open_bug = name in EXPECTATIONS["open_bugs"] and not options.control
    verdict = classify_exit_code(exit_code, is_open_bug)
    lines = log_path.read_text(errors="replace").strip().splitlines()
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


def run_scripts(scripts: list[Path], options: argparse.Namespace) -> collections.Counter[str]:
    """Returns the count of each verdict. No core is shared if a script depends on timing."""
    depends_on_timing = any(get_name(path) in EXPECTATIONS["timing_dependent"] for path in scripts)
    cores_by_future: dict[concurrent.futures.Future[str], list[int]] = {}
    with concurrent.futures.ThreadPoolExecutor(len(scripts) + 1) as executor:
        for path in scripts:
            cores = None
            while cores is None:
                assignments = [assigned for future, assigned in cores_by_future.items() if not future.done()]
                cores = choose_cores(options.cores, 1 if depends_on_timing else 2, assignments)
            cores_by_future[executor.submit(run_script, path, options, cores)] = cores
    return collections.Counter(future.result() for future in cores_by_future)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, help="scripts, or directories of scripts")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--cores", type=int, default=3, help="cores per script")
    parser.add_argument("--timeout", type=int, default=600, help="seconds per script")
    parser.add_argument("--log-directory", type=Path)
    return parser.parse_args()


def main():
    options = parse_options()
    options.log_directory = options.log_directory or Path(tempfile.mkdtemp(prefix="cohash-regressions-"))
    options.log_directory.mkdir(parents=True, exist_ok=True)
    scripts = list_scripts(options.paths)
    # Builds a stale checkout once, before the scripts would do so concurrently.
    subprocess.run([COHASH, "--version"], check=True, stdout=subprocess.DEVNULL)
    counts = run_scripts(scripts, options)
    print(f"Logs are in {options.log_directory}. Open bugs that failed as expected: {counts['expected failure']}.")
    print(f"regressions: {counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    return int(counts["failed"] > 0 or not scripts)


if __name__ == "__main__":
    sys.exit(main())
