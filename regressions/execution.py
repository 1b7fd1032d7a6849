"""Runs one script in its own network namespace, and measures it."""

import contextlib
import dataclasses
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
CLEANUP_TIMEOUT_SECONDS = 60
# The scheduler then prefers a script with reserved cores to shared ones by about 28 to 1.
NICENESS_DIFFERENCE = 15
# A port is unbound between its selection and its process's start, when another script's cluster could take it.
NAMESPACE_COMMAND = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# `cohash cluster` does not start servers through JAVA_HOME. The other commands do not get JAVA_TOOL_OPTIONS, because
# the JVM echoes it to standard error, where scripts look for warnings.
JAVA_WRAPPER = """#!/bin/sh
case "$*" in *"cli.Main cluster start"* | *"cli.Main cluster add-node"*)
  export JAVA_TOOL_OPTIONS="{options} $JAVA_TOOL_OPTIONS" ;;
esac
exec {java} {options} "$@"
"""


@dataclasses.dataclass(frozen=True)
class Invocation:
    command: list[str]
    environment: dict[str, str]
    java_options: list[str]
    cores: frozenset[int]
    has_priority: bool
    log_path: Path
    timeout_seconds: int


@dataclasses.dataclass(frozen=True)
class Outcome:
    exit_code: int | None  # None after a timeout.
    wall_seconds: float
    cpu_seconds: float


def find_java_home() -> Path:
    command = ["bash", "-c", 'source "$0" && find_jdk && echo "$JAVA_HOME"', str(DIRECTORY.parent / "bin/common.sh")]
    return Path(subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip())


def create_java_wrapper(directory: Path, java_home: Path, java_options: list[str]) -> None:
    """Makes `directory` a JAVA_HOME whose JVMs get `java_options`, in every release and whatever a script sets."""
    (directory / "bin").mkdir(parents=True)
    (directory / "release").symlink_to(java_home / "release")
    wrapper = directory / "bin/java"
    java = shlex.quote(str(java_home / "bin/java"))
    wrapper.write_text(JAVA_WRAPPER.format(java=java, options=" ".join(java_options)))
    wrapper.chmod(0o755)


def get_niceness_increment(has_priority: bool) -> int:
    """Only root may raise a priority."""
    if os.geteuid() == 0:
        return -NICENESS_DIFFERENCE if has_priority else 0
    return 0 if has_priority else NICENESS_DIFFERENCE


def wait_for_exit_code(process: subprocess.Popen[bytes], timeout_seconds: int) -> int | None:
    try:
        return process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        process.send_signal(signal.SIGINT)  # Lets the script save the logs of its cluster.
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(CLEANUP_TIMEOUT_SECONDS)
        process.terminate()
        return None


def execute_script(invocation: Invocation, java_home: Path) -> Outcome:
    with tempfile.TemporaryDirectory(prefix="cohash-run-") as directory, invocation.log_path.open("w") as log:
        cpu_path, wrapper_home = Path(directory, "cpu-seconds"), Path(directory, "jdk")
        create_java_wrapper(wrapper_home, java_home, invocation.java_options)
        command = [
            *(NAMESPACE_COMMAND if os.geteuid() == 0 else []),
            *("nice", "-n", str(get_niceness_increment(invocation.has_priority))),
            *("taskset", "-c", ",".join(map(str, invocation.cores))),
            *(sys.executable, str(DIRECTORY / "subreaper.py"), str(cpu_path), *invocation.command),
        ]
        environment = {**os.environ, **invocation.environment, "JAVA_HOME": str(wrapper_home)}
        start_time = time.monotonic()
        with subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log) as process:
            exit_code = wait_for_exit_code(process, invocation.timeout_seconds)
        cpu_seconds = float(cpu_path.read_text()) if cpu_path.exists() else 0.0
        return Outcome(exit_code, time.monotonic() - start_time, cpu_seconds)
