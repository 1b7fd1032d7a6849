"""SQL-1: two parameters are different expressions, also when they have equal values.

A report groups by ROLLUP (quantity / $1, quantity / $2), and both parameters are 10.

Expected: PostgreSQL 15's rows, in which a subtotal has NULL as its second key. With --control, $2 is 20.
"""
import collections

from harness import IS_CONTROL, report_result, start_cluster

QUERY = """SELECT quantity / %(first)s, quantity / %(second)s, count(*) FROM sales
  GROUP BY ROLLUP (quantity / %(first)s, quantity / %(second)s)"""
EXPECTED_ROWS = [(0, 0, 2), (0, None, 2), (None, None, 2)]

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE sales (quantity integer); INSERT INTO sales VALUES (1), (2)")
    rows = connection.execute(QUERY, {"first": 10, "second": 20 if IS_CONTROL else 10}).fetchall()
    report_result(
        collections.Counter(rows) == collections.Counter(EXPECTED_ROWS), f"rows: {rows}; expected: {EXPECTED_ROWS}"
    )
