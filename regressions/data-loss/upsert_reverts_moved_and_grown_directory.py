"""An upsert of a directory that was moved and has gained a file reverts another command's rows.

Promise (docs/cli.md): with `--upsert`, the loader stops before it repeats a largest file, if another command has since
loaded a directory into its table. It also stops at a moved directory.

Trigger: after a correction, history/ is moved to archive/, and day-1 gains a smaller file. `--control` does not move it.

Expected: product 1 keeps its corrected price.
"""

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    root = cluster.directory.parent / "history"
    corrections = cluster.directory.parent / "corrections"
    connection.execute("CREATE TABLE prices (id int PRIMARY KEY, price int)")
    write_file(root / "day-1/prices.csv", "id,price\n1,10\n2,10\n")
    first_exit_code = run_loader(cluster, "--upsert", root)
    write_file(corrections / "prices.csv", "id,price\n1,20\n")
    if first_exit_code != 0 or run_loader(cluster, "--upsert", corrections) != 0:
        report_inconclusive("one of the first two loads failed")
    if not IS_CONTROL:
        root = root.rename(root.with_name("archive"))
    write_file(root / "day-1/prices.late.csv", "id,price\n4,1\n")
    exit_code = run_loader(cluster, "--upsert", root)
    price = connection.execute("SELECT price FROM prices WHERE id = 1").fetchone()[0]
report_result(price == 20, f"expected price 20; observed {price}, with exit code {exit_code}")
