"""Runs scripts and shared clusters in network namespaces of their own, and measures them."""

import contextlib
import dataclasses
import functools
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

DIRECTORY = Path(__file__).resolve().parent
CLEANUP_TIMEOUT_SECONDS = 60
# The kernel then prefers a script with reserved cores to the others by about 18 to 1. Those get twice the share
# of the Java tests, because many of their queries have the default deadline.
RESERVED_NICENESS, SHARED_NICENESS = -16, -3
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
class Sandbox:
    """What the processes of a job run with."""

    environment: dict[str, str]
    cores: frozenset[int]
    has_priority: bool


@dataclasses.dataclass(frozen=True)
class Outcome:
    exit_code: int | None  # None after a timeout.
    wall_seconds: float
    cpu_seconds: float


@functools.cache
def find_java_home() -> Path:
    command = ["bash", "-c", 'source "$0" && find_jdk && echo "$JAVA_HOME"', str(DIRECTORY.parent / "bin/common.sh")]
    return Path(subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip())


def create_java_wrapper(directory: Path, java_options: list[str]) -> None:
    """Makes `directory` a JAVA_HOME whose JVMs get `java_options`, in every release and whatever a script sets."""
    java_home = find_java_home()
    (directory / "bin").mkdir()
    (directory / "release").symlink_to(java_home / "release")
    wrapper = directory / "bin/java"
    java = shlex.quote(str(java_home / "bin/java"))
    wrapper.write_text(JAVA_WRAPPER.format(java=java, options=" ".join(java_options)))
    wrapper.chmod(0o755)


def get_niceness_increment(has_priority: bool) -> int:
    """Only root may raise a priority."""
    niceness = RESERVED_NICENESS if has_priority else SHARED_NICENESS
    return niceness if os.geteuid() == 0 else niceness - RESERVED_NICENESS


def wait_for_exit_code(process: subprocess.Popen[bytes], timeout_seconds: int) -> int | None:
    try:
        return process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        process.send_signal(signal.SIGINT)  # Lets the script save the logs of its cluster.
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(CLEANUP_TIMEOUT_SECONDS)
        process.terminate()
        return None


def wrap_command(command: list[str], sandbox: Sandbox, cpu_path: Path, namespace_pid: int | None = None) -> list[str]:
    """As root, the command joins the network namespace of `namespace_pid`, or else a new one."""
    namespace_command = ["nsenter", "--net", f"--target={namespace_pid}"] if namespace_pid else NAMESPACE_COMMAND
    return [
        *(namespace_command if os.geteuid() == 0 else []),
        *("nice", "-n", str(get_niceness_increment(sandbox.has_priority))),
        *("taskset", "-c", ",".join(map(str, sandbox.cores))),
        *(sys.executable, str(DIRECTORY / "subreaper.py"), str(cpu_path), sys.executable, *command),
    ]


class SharedCluster:
    """Controls a process of shared_cluster.py. `directory` is empty if the cluster cannot take another script."""

    def __init__(self, arguments: tuple[str, ...], sandbox: Sandbox, log_path: Path) -> None:
        command = wrap_command([str(DIRECTORY / "shared_cluster.py"), *arguments], sandbox, Path(os.devnull))
        environment = sandbox.environment | {"COHASH_SERVER_LOGS": str(log_path.with_suffix(""))}
        with log_path.open("w") as log:
            self.process = subprocess.Popen(
                command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True
            )
        self.log_path = log_path
        self.directory = self.process.stdout.readline().strip()

    def reset_state(self) -> None:
        self.process.stdin.write("\n")
        self.process.stdin.flush()
        self.directory = self.process.stdout.readline().strip()

    def measure_cpu_seconds(self) -> float:
        total_seconds = 0.0
        for process in psutil.Process(self.process.pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                total_seconds += sum(process.cpu_times()[:4])
        return total_seconds

    def stop_processes(self) -> None:
        self.process.communicate()


def execute_script(
    command: list[str], sandbox: Sandbox, log_path: Path, timeout_seconds: int, cluster: SharedCluster | None
) -> Outcome:
    environment = sandbox.environment | {"COHASH_SERVER_LOGS": str(log_path.with_suffix(""))}
    if cluster:
        environment["COHASH_SHARED_CLUSTER"] = cluster.directory
    with tempfile.NamedTemporaryFile("r") as cpu_file, log_path.open("w") as log:
        command = wrap_command(command, sandbox, Path(cpu_file.name), cluster.process.pid if cluster else None)
        cluster_seconds = cluster.measure_cpu_seconds() if cluster else 0
        start_time = time.monotonic()
        with subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log) as process:
            exit_code = wait_for_exit_code(process, timeout_seconds)
        cluster_seconds = cluster.measure_cpu_seconds() - cluster_seconds if cluster else 0
        return Outcome(exit_code, time.monotonic() - start_time, float(cpu_file.read() or 0) + cluster_seconds)
