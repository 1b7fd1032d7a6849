"""A moved partition directory is loaded again after the type of its partition column changed.

Promise (docs/cli.md): the loader stops if a loaded directory was moved.

Trigger: day=20240105 is loaded into a date column, which becomes a timestamp. Then the history is moved. `--control` keeps the type.

Expected: the table has one row.
"""

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    root = cluster.directory.parent / "history"
    connection.execute("CREATE TABLE sales (id int, day date) DISTRIBUTED BY (id)")
    write_file(root / "day=20240105/sales.csv", "id\n5\n")
    if run_loader(cluster, root) != 0:
        report_inconclusive("the first load failed")
    if not IS_CONTROL:
        connection.execute("ALTER TABLE sales ALTER COLUMN day TYPE timestamp")
    exit_code = run_loader(cluster, root.rename(root.with_name("archive")))
    rows = connection.execute("SELECT id, day::text FROM sales").fetchall()
report_result(len(rows) == 1, f"expected one row; observed {rows}, with exit code {exit_code}")
