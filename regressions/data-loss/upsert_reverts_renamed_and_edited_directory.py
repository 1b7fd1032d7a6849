"""An upsert of a renamed directory with an edited small file repeats its largest file, and reverts a later correction.

Promise (docs/cli.md): with `--upsert`, the loader stops before it repeats a largest file, if another command has loaded
a directory into its table since the first load of that file.

Trigger: after a correction was loaded, day-1 is renamed to day-01 and its small file is edited. `--control` keeps the name.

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
    write_file(root / "day-1/prices.late.csv", "id,price\n4,1\n")
    write_file(corrections / "prices.csv", "id,price\n1,20\n")
    if run_loader(cluster, "--upsert", root) != 0 or run_loader(cluster, "--upsert", corrections) != 0:
        report_inconclusive("one of the first two loads failed")
    write_file(root / "day-1/prices.late.csv", "id,price\n4,2\n")
    if not IS_CONTROL:
        (root / "day-1").rename(root / "day-01")
    exit_code = run_loader(cluster, "--upsert", root)
    price = connection.execute("SELECT price FROM prices WHERE id = 1").fetchone()[0]
report_result(price == 20, f"expected price 20; observed {price}, with exit code {exit_code}")
