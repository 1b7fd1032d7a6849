"""The files and commands of a dbt project. Without COHASH_DBT, importing it skips the script."""
import os
import subprocess
from pathlib import Path

from harness import COHASH, report_inconclusive

ADAPTER_DIRECTORY = Path(COHASH).resolve().parents[1] / "dbt-cohash" / "src"
PROJECT = "name: pricing\nprofile: pricing\nflags: {send_anonymous_usage_stats: false, use_colors: false}\n"
PROFILE = """
pricing:
  target: test
  outputs:
    test: {type: cohash, host: "%s", port: %d, user: builder, password: a long passphrase, schema: %s}
"""


def write_files(directory: Path, texts_by_name: dict[str, str]) -> None:
    for name, text in texts_by_name.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def run_dbt(directory: Path, *arguments: str) -> int:
    """Returns the exit code."""
    environment = os.environ | {"PYTHONPATH": str(ADAPTER_DIRECTORY), "DO_NOT_TRACK": "1"}
    process = subprocess.run([os.environ["COHASH_DBT"], "--quiet", *arguments], cwd=directory, env=environment,
                             capture_output=True, text=True, timeout=120)
    print(f"dbt {' '.join(arguments)}: exit code {process.returncode}\n{process.stdout}{process.stderr}", end="")
    return process.returncode


if "COHASH_DBT" not in os.environ:
    report_inconclusive("COHASH_DBT is not set")
