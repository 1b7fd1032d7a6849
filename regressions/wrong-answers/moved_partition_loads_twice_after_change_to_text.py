"""A moved partition directory with a noncanonical value is loaded again after its column became text.

Promise (docs/cli.md): the loader stops if a loaded directory was moved, and skips one that was not.

Trigger: day=20240105/rate=1.50 is loaded, and both columns become text. Then the history is moved. `--control` keeps the types.

Expected: the table has one row. The command succeeds before the move, and after it only with `--duplicates skip`.
"""

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    root = cluster.directory.parent / "history"
    connection.execute("CREATE TABLE sales (id int, day date, rate numeric(5, 2)) DISTRIBUTED BY (id)")
    write_file(root / "day=20240105/rate=1.50/sales.csv", "id\n5\n")
    if run_loader(cluster, root) != 0:
        report_inconclusive("the first load failed")
    if not IS_CONTROL:
        connection.execute("ALTER TABLE sales ALTER COLUMN day TYPE text; ALTER TABLE sales ALTER COLUMN rate TYPE text")
    exit_codes = [run_loader(cluster, root)]
    root = root.rename(root.with_name("archive"))
    exit_codes += [run_loader(cluster, root), run_loader(cluster, "--duplicates", "skip", root)]
    rows = connection.execute("SELECT id, day::text FROM sales").fetchall()
report_result(len(rows) == 1 and exit_codes == [0, 1, 0], f"expected one row and exit codes [0, 1, 0]; observed {rows} and {exit_codes}")
