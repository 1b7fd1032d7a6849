"""INT-2: an interval has zero width only if its value is proven.

A formula of totals that the manifest proves has a COALESCE or NULLIF that takes effect.
With --control, the data is such that neither takes effect.

Expected: a zero-width interval holds the exact value.
"""

from harness import IS_CONTROL, copy_rows, report_result, start_cluster

FORMULAS = [
    "sum(amount) * coalesce(sum(factor), 1)",
    "sum(amount) + coalesce(sum(factor), 100)",
    "sum(amount) - CASE WHEN count(factor) = 0 THEN NULL ELSE sum(cost) END",
    "sum(amount) - nullif(sum(discount), 0)",
    "coalesce(sum(amount) - nullif(sum(discount), 0), -1)",
    "sum(amount) - sum(factor)",
    "count(*) - nullif(count(factor), 0)",
    "coalesce(count(*) - nullif(count(factor), 0), -1)",
]

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute(
        "CREATE TABLE orders (id bigint PRIMARY KEY, amount integer, cost integer, discount integer, factor integer)"
    )
    copy_rows(
        connection,
        "orders",
        ((index, index % 97, index % 13, int(IS_CONTROL), 1 if IS_CONTROL else None) for index in range(5000)),
    )
    failures = []
    for formula in FORMULAS:
        connection.execute("SET cohash.sample_percent = 100")
        expected = connection.execute(f"SELECT {formula} FROM orders").fetchone()[0]
        connection.execute("SET cohash.sample_percent = 50")
        value, low, high = connection.execute(f"SELECT {formula} FROM orders").fetchone()[:3]
        if value is not None and low == high == value != expected:
            failures.append(f"{formula} = {value}, expected {expected}")
report_result(not failures, f"{len(failures)} of {len(FORMULAS)} formulas have a wrong zero-width value: {failures}")
