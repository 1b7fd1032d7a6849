"""An upsert of a directory that grew twice reverts a correction that another command has loaded from an earlier sibling.

Promise (docs/cli.md): with `--upsert`, the loader stops before it repeats a largest file, if another command has loaded
a directory into its table since the first load of that file.

Trigger: history/corrections is first loaded before history/day-1. It is then overwritten, and loaded by a command of its
own. day-1 gains a file, which `--duplicates skip` loads by itself. Then it gains another one, and the command for
history/ is repeated. `--control` omits the load with `--duplicates skip`.

Expected: product 1 keeps its corrected price.
"""

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

PRICE_SQL = "SELECT price FROM prices WHERE id = 1"

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    root = cluster.directory.parent / "history"
    connection.execute("CREATE TABLE prices (id int PRIMARY KEY, price int)")
    write_file(root / "corrections/prices.csv", "id,price\n9,9\n")
    write_file(root / "day-1/prices.csv", "id,price\n1,10\n2,10\n")
    exit_codes = [run_loader(cluster, "--upsert", root)]
    write_file(root / "corrections/prices.csv", "id,price\n1,20\n")
    exit_codes.append(run_loader(cluster, "--upsert", root / "corrections"))
    write_file(root / "day-1/prices.late-1.csv", "id,price\n4,1\n")
    if not IS_CONTROL:
        exit_codes.append(run_loader(cluster, "--upsert", "--duplicates", "skip", root))
    if any(exit_codes) or connection.execute(PRICE_SQL).fetchone()[0] != 20:
        report_inconclusive(f"the correction was not stored; the exit codes were {exit_codes}")
    write_file(root / "day-1/prices.late-2.csv", "id,price\n5,1\n")
    exit_code = run_loader(cluster, "--upsert", root)
    price = connection.execute(PRICE_SQL).fetchone()[0]
report_result(price == 20, f"expected price 20; observed {price}, with exit code {exit_code}")
