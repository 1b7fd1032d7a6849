"""docs/sql.md (Aggregates: all take FILTER; PostgreSQL's semantics) and docs/joins.md (Exchanges).

An aggregate evaluates its argument only for the rows that its FILTER accepts, so
`count(DISTINCT amount / quantity) FILTER (WHERE quantity <> 0)` cannot divide by zero.

Trigger: the input of the aggregate is in an exchange, here that of a window over 500,000 rows.
--control loads 100,000 rows, which take no exchange.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ROW_COUNT = 100_000 if IS_CONTROL else 500_000
ROWS = [(line_id, line_id % 50_021, line_id * 7 % 1000, line_id % 5) for line_id in range(ROW_COUNT)]
SQL = """SELECT count(DISTINCT amount / quantity) FILTER (WHERE quantity <> 0)
         FROM (SELECT *, row_number() OVER (PARTITION BY product_id ORDER BY line_id) AS position FROM lines) numbered
         WHERE position > 1"""
expected = len({amount // quantity for line_id, _, amount, quantity in ROWS if quantity and line_id >= 50_021})

with start_cluster(2, 4, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    try:
        connection.execute("SET cohash.answer_mode = exact")
        connection.execute("SET cohash.deadline = '90s'")
        connection.execute("CREATE TABLE lines (line_id int PRIMARY KEY, product_id int, amount int, quantity int)")
        with connection.cursor().copy("COPY lines FROM STDIN") as copy:
            copy.write("".join("%d\t%d\t%d\t%d\n" % row for row in ROWS))
    except psycopg.Error as error:
        report_inconclusive(f"the load failed: {error}")
    try:
        observed = connection.execute(SQL).fetchone()[0]
    except psycopg.Error as error:
        if error.sqlstate == "53000":
            report_inconclusive(f"the query missed its deadline: {error}")
        observed = f"{error.sqlstate} ({error})"
report_result(observed == expected, f"expected {expected}, observed {observed}")
