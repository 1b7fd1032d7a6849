"""P1 to P5: a short run of the independent check, in which a node loses its disk while its partner is down.

It runs every workload of checks/ twice: with default thresholds, and in bucket order with exchanges and node writes forced.

Expected: no violation, of the deadlines either, so it needs idle cores.
--control injects no fault.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from harness import COHASH, IS_CONTROL, report_result, save_server_logs

CHECKS_DIRECTORY = Path(__file__).resolve().parents[2] / "checks"
# A workload of up to 15 s has no fault.
OPTIONS = f"--nodes 3 --partitions 16 --shipments 1500 --query-rate 2 --faults wipe_node --duration {10 if IS_CONTROL else 20}"
VARIANTS = ("", "--bucket-rows 1 --force-exchanges --force-node-writes")


def run_check(variant: str) -> int:
    """Returns the exit code of the check."""
    with tempfile.TemporaryDirectory(prefix="cohash-case-") as directory:
        command = [sys.executable, CHECKS_DIRECTORY, "local", "--cohash", COHASH, "--directory", f"{directory}/run"]
        result = subprocess.run([*command, *OPTIONS.split(), *variant.split()], stdout=subprocess.PIPE, text=True)
        save_server_logs(Path(directory))
    print(result.stdout)
    violations.extend(line for line in result.stdout.splitlines() if line.startswith("VIOLATED"))
    return result.returncode


violations: list[str] = []
exit_codes = [run_check(variant) for variant in VARIANTS]
report_result(not any(exit_codes), f"exit codes: {exit_codes}; violations: {violations}")
