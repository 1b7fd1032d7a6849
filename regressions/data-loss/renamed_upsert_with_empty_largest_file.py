"""The upsert of a renamed directory overwrites newer rows, if the largest file of the directory has no rows.

Promise (docs/cli.md): the loader stops before it repeats a largest file, if another command has loaded a directory into
its table since. `--duplicates skip` treats a renamed directory as loaded.

Trigger: the largest file has only a header. `--control` gives it a row.

Expected: the upsert of the renamed directory stops, `--duplicates skip` succeeds, and the newer price remains.
"""

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE prices (id int PRIMARY KEY, price int) DISTRIBUTED BY (id)")
    connection.execute("CREATE TABLE products (id int PRIMARY KEY, name text, category text) DISTRIBUTED BY (id)")
    history = cluster.directory.parent / "history"
    write_file(history / "day-1" / "products.csv", "id,name,category\n" + ("1,tea,drinks\n" if IS_CONTROL else ""))
    for day, price in ((1, 10), (2, 20)):
        write_file(history / f"day-{day}" / "prices.csv", f"id,price\n1,{price}\n")
        if run_loader(cluster, "--upsert", history / f"day-{day}") != 0:
            report_inconclusive(f"the load of day {day} failed")
    directory = (history / "day-1").rename(history / "archived")
    observed = (
        run_loader(cluster, "--upsert", directory) != 0,
        run_loader(cluster, "--duplicates", "skip", directory),
        connection.execute("SELECT price FROM prices").fetchall(),
    )
expected = (True, 0, [(20,)])
report_result(observed == expected, f"expected (stopped, exit code of the skip, prices) = {expected}; observed {observed}")
