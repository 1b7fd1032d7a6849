"""The directories that release 0.5.0 loaded are recognized by their batch ids, since they have no load history.

Promise (docs/cli.md, "Many batches"): repeating a command resumes it, and the loader stops at a directory that was moved or changed.

Trigger: the release of format 5 loads partition directories of two tables. After the upgrade the command is repeated, then a
directory gains a file, then all are moved, and then one is edited. `--control` upgrades before the first load.

Expected: each command stops or continues as documented, and every row is stored once.
"""

import os
import subprocess

from harness import COHASH, IS_CONTROL, Cluster, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

PREVIOUS_RELEASE = os.environ.get("COHASH_FORMAT_5")


def upgrade_cluster(cluster: Cluster) -> None:
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start")


if not PREVIOUS_RELEASE:
    report_inconclusive("COHASH_FORMAT_5 must name the bin/cohash of the release of format 5")

with start_cluster(2, 4, 1, executable=PREVIOUS_RELEASE) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id int, day date); CREATE TABLE notes (id int, day date)")
    root = cluster.directory.parent / "history"
    for day in (1, 2):
        for table in ("sales", "notes"):
            write_file(root / f"day=2024010{day}" / f"{table}.csv", f"id\n{day}\n")
    if IS_CONTROL:
        upgrade_cluster(cluster)
    if subprocess.run([cluster.executable, "load", "--url", cluster.get_url(), root], timeout=300).returncode != 0:
        report_inconclusive("the first load failed")
    if not IS_CONTROL:
        upgrade_cluster(cluster)

    exit_codes = [run_loader(cluster, root)]
    write_file(root / "day=20240102" / "sales.late.csv", "id\n3\n")
    exit_codes += [run_loader(cluster, root), run_loader(cluster, "--duplicates", "skip", root), run_loader(cluster, root)]
    root = root.rename(root.with_name("archive"))
    exit_codes += [run_loader(cluster, root), run_loader(cluster, "--duplicates", "skip", root)]
    write_file(root / "day=20240101" / "sales.csv", "id\n1\n4\n")
    exit_codes.append(run_loader(cluster, "--duplicates", "skip", root))
    with cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") as connection:
        ids = [row[0] for row in connection.execute("SELECT id FROM sales UNION ALL SELECT id FROM notes ORDER BY id")]

expected = ([0, 1, 0, 0, 1, 0, 1], [1, 1, 2, 2, 3])
report_result((exit_codes, ids) == expected, f"expected (exit codes, ids) = {expected}; observed {(exit_codes, ids)}")
