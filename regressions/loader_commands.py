"""The files and the command of a script that tests `cohash load`."""
import subprocess
from pathlib import Path

from harness import COHASH, Cluster


def write_file(path: Path, text: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def run_loader(cluster: Cluster, *arguments: object) -> int:
    """Returns the exit code."""
    command = [COHASH, "load", "--url", cluster.get_url(), *map(str, arguments)]
    return subprocess.run(command, timeout=300).returncode
