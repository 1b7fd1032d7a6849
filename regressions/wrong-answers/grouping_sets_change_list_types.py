"""Under ROLLUP, an IN list with a literal and a constant function call matches other rows than under GROUP BY.

Promise (docs/sql.md): an exact answer equals PostgreSQL's.

Trigger: the list is in the select list of a query with grouping sets. PostgreSQL gives one type to all items that read
no column. Cohash compares each item that is not a literal by itself. `--control` has GROUP BY without ROLLUP.

Expected: the counts of PostgreSQL 15.
"""
from harness import IS_CONTROL, report_result, start_cluster

EXPECTED_COUNTS = {"discount IN (0.1, round(0.25, 1))": 1,
                   "discount NOT IN (0.1, coalesce(0.2, 1))": 0,
                   "order_date IN ('2024-01-01 10:00', now())": 0}
GROUPING = "id" if IS_CONTROL else "ROLLUP (id)"

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE orders (id int, discount real, order_date date)")
    connection.execute("INSERT INTO orders VALUES (1, 0.1, '2024-01-01')")
    observed_counts = {
        condition: connection.execute(f"SELECT count(*) FILTER (WHERE {condition}) FROM orders GROUP BY {GROUPING}").fetchone()[0]
        for condition in EXPECTED_COUNTS}
report_result(observed_counts == EXPECTED_COUNTS, f"expected {EXPECTED_COUNTS}; observed {observed_counts}")
