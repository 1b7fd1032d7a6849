"""P1 to P5: a short run of the independent check, in which a node loses its disk while its partner is down.

It runs every workload of checks/ twice: with default thresholds, and in bucket order with exchanges and node writes forced.

Expected: no violation. The verdicts that a busy machine can fail are printed, but not enforced.
--control injects no fault.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from harness import COHASH, IS_CONTROL, report_result

CHECKS_DIRECTORY = Path(__file__).resolve().parents[2] / "checks"
# A workload of up to 15 s has no fault.
OPTIONS = f"--nodes 3 --partitions 16 --shipments 1500 --query-rate 2 --faults wipe_node --duration {10 if IS_CONTROL else 20}"
VARIANTS = ("", "--bucket-rows 1 --force-exchanges --force-node-writes")
ENFORCED_VERDICTS = ("P1 ", "P3 explicit", "P4 ", "P5 ", "recovery", "restore")


def run_check(variant: str) -> list[str]:
    """Returns the lines of the enforced verdicts."""
    with tempfile.TemporaryDirectory(prefix="cohash-case-") as directory:
        command = [sys.executable, CHECKS_DIRECTORY, "local", "--cohash", COHASH, "--directory", f"{directory}/run"]
        output = subprocess.run(
            [*command, *OPTIONS.split(), *variant.split()], stdout=subprocess.PIPE, text=True
        ).stdout
    print(output)
    lines = [line for line in output.splitlines() if line.partition(" ")[2].lstrip().startswith(ENFORCED_VERDICTS)]
    if not lines:
        report_result(False, f"the check with {variant!r} ended without verdicts")
    return lines


violations = [line for variant in VARIANTS for line in run_check(variant) if line.startswith("VIOLATED")]
report_result(not violations, f"violations: {violations}")
