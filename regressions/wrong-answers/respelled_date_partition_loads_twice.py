"""A partition directory that is renamed to another spelling of its date is loaded again.

Promise (docs/cli.md): the loader stops if a loaded directory was renamed, and recognizes it by its largest file.

Trigger: day=20240105 is renamed to day=2024-01-05, for a date column. `--control` leaves out the rename.

Expected: the table has one row.
"""

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    root = cluster.directory.parent / "history"
    connection.execute("CREATE TABLE sales (amount int, day date)")
    write_file(root / "day=20240105/sales.csv", "amount\n5\n")
    if run_loader(cluster, root) != 0:
        report_inconclusive("the first load failed")
    if not IS_CONTROL:
        (root / "day=20240105").rename(root / "day=2024-01-05")
    exit_code = run_loader(cluster, root)
    rows = connection.execute("SELECT amount, day::text FROM sales").fetchall()
report_result(rows == [(5, "2024-01-05")], f"expected one row; observed {rows}, with exit code {exit_code}")
