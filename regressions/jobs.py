"""Lists the scripts, and groups them into the jobs that the scheduler starts."""

import ast
import csv
import dataclasses
import sys
import tomllib
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
EXPECTATIONS = tomllib.loads((DIRECTORY / "expectations.toml").read_text())
SHARED_CLUSTER_SCRIPTS = (DIRECTORY / "shared_cluster_scripts.txt").read_text().split()
DURATIONS_PATH = DIRECTORY / "durations.csv"
# One for each commit in bin/build-release.
RELEASE_VARIABLES = frozenset(f"COHASH_FORMAT_{version}" for version in range(1, 6))
UNSHARED_CORE_COUNT = 6
# Assumed for a script that durations.csv lacks. It is above the mean, so that a long script does not start last.
DEFAULT_WALL_SECONDS = 60
DEFAULT_SHARED_CLUSTER_WALL_SECONDS = 20
MAX_SHARED_CLUSTER_WALL_SECONDS = 200
DEFAULT_CLUSTER_ARGUMENTS = ("2", "16", "1")


@dataclasses.dataclass(frozen=True)
class Job:
    paths: tuple[Path, ...]
    wall_seconds: float
    # 0 if the job shares all cores with the others.
    reserved_core_count: int = 0
    uses_c2: bool = True
    release_variables: frozenset[str] = frozenset()
    # The arguments of `start_cluster`, if the scripts use one cluster in turn.
    cluster_arguments: tuple[str, ...] | None = None
    is_retry: bool = False

    def runs_last(self) -> bool:
        return get_name(self.paths[0]) in EXPECTATIONS["last"]


def get_name(path: Path) -> str:
    return f"{path.parent.name}/{path.stem}"


def check_expectations(scripts: dict[str, Path]) -> None:
    listed_names = [name for names in (*EXPECTATIONS.values(), SHARED_CLUSTER_SCRIPTS) for name in names]
    if unknown_names := [name for name in listed_names if name not in scripts]:
        sys.exit(f"expectations.toml or shared_cluster_scripts.txt names scripts that do not exist: {unknown_names}")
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


def read_cluster_arguments(path: Path) -> tuple[str, ...]:
    calls = [
        node
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Call) and isinstance(node.func, ast.Name) and node.func.id == "start_cluster"
    ]
    if len(calls) != 1 or calls[0].keywords or not all(isinstance(node, ast.Constant) for node in calls[0].args):
        sys.exit(f"to share a cluster, {path} must have one call of start_cluster, with positional literals")
    arguments = tuple(str(ast.literal_eval(node)) for node in calls[0].args)
    return arguments + DEFAULT_CLUSTER_ARGUMENTS[len(arguments) :]


def create_single_job(path: Path, wall_seconds: float, core_count: int) -> Job:
    name = get_name(path)
    if name in (*EXPECTATIONS["timing_dependent"], *EXPECTATIONS["unshared_cores"]):
        reserved_core_count = max(core_count, UNSHARED_CORE_COUNT)
    else:
        reserved_core_count = core_count if path.parent.name == "deadlines" or name in EXPECTATIONS["pinned"] else 0
    uses_c2 = reserved_core_count > 0 or name in (*EXPECTATIONS["optimizing_compiler"], *SHARED_CLUSTER_SCRIPTS)
    release_variables = RELEASE_VARIABLES if "COHASH_FORMAT_" in path.read_text() else frozenset()
    return Job((path,), wall_seconds, reserved_core_count, uses_c2, release_variables)


def create_retry_job(path: Path, core_count: int) -> Job:
    job = create_single_job(path, DEFAULT_WALL_SECONDS, core_count)
    return dataclasses.replace(
        job, reserved_core_count=max(core_count, UNSHARED_CORE_COUNT), uses_c2=True, is_retry=True
    )


def create_jobs(scripts: list[Path], core_count: int, shares_clusters: bool) -> list[Job]:
    """Returns the longest job first. The same `scripts` always share their clusters in the same order."""
    with DURATIONS_PATH.open() as file:
        durations = {row["script"]: float(row["wall_seconds"]) for row in csv.DictReader(file)}
    jobs = []
    open_jobs: dict[tuple[str, ...], Job] = {}
    for path in sorted(scripts):
        name = get_name(path)
        if not shares_clusters or name not in SHARED_CLUSTER_SCRIPTS:
            jobs.append(create_single_job(path, durations.get(name, DEFAULT_WALL_SECONDS), core_count))
            continue
        arguments = read_cluster_arguments(path)
        wall_seconds = durations.get(name, DEFAULT_SHARED_CLUSTER_WALL_SECONDS)
        if (
            arguments in open_jobs
            and open_jobs[arguments].wall_seconds + wall_seconds > MAX_SHARED_CLUSTER_WALL_SECONDS
        ):
            jobs.append(open_jobs.pop(arguments))
        job = open_jobs.get(arguments, Job((), 0))
        open_jobs[arguments] = Job((*job.paths, path), job.wall_seconds + wall_seconds, cluster_arguments=arguments)
    return sorted([*jobs, *open_jobs.values()], key=lambda job: -job.wall_seconds)
