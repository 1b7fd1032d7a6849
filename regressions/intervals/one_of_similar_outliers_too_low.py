"""INT-12 (docs/accuracy.md): a shown estimate is within 10% of the true value on average.

Trigger: 12 of 100 groups each have a sale that exceeds all their others together. Each pair of four nodes is paused
in turn. If that hides the sale of a group, the group is shown without it, and otherwise the sale is hardly scaled.

With --control those sales have an ordinary amount.
"""
import itertools
import statistics

from harness import IS_CONTROL, fetch_records, pause_processes, report_result, start_cluster
from interval_checks import fetch_exact, open_session

OUTLIER_COUNT = 12
SQL = "SELECT store_id, sum(amount) AS value FROM sales GROUP BY store_id ORDER BY store_id"

with start_cluster(4, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY, store_id integer, amount integer)")
    connection.execute("INSERT INTO sales SELECT n, n % 100, 7 + n % 7 FROM generate_series(1, 20000) AS n")
    amount = 10 if IS_CONTROL else 100_000
    connection.execute(f"INSERT INTO sales SELECT -n, n, {amount} FROM generate_series(0, {OUTLIER_COUNT - 1}) AS n")
    expected = {row["store_id"]: row["value"] for row in fetch_exact(connection, SQL)}
    connection.execute("SET cohash.answer_mode = best_effort; SET cohash.deadline = '8s'")
    rows = []
    for nodes in itertools.combinations(cluster.list_processes("node"), 2):
        with pause_processes(nodes):
            rows += [row for row in fetch_records(connection, SQL) if row["store_id"] in range(OUTLIER_COUNT)]

ratios = [float(row["value"] / expected[row["store_id"]]) for row in rows if row["value"] is not None]
mean_ratio = statistics.mean(ratios or [1])
report_result(abs(mean_ratio - 1) <= 0.1, f"expected a mean ratio of 1; observed {mean_ratio:.2f} in {len(ratios)} shown estimates")
