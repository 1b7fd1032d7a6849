"""docs/sql.md: Cohash follows PostgreSQL 15 in its types and implicit casts, and supports OVERLAPS.

PostgreSQL has no OVERLAPS of dates. It converts them to timestamptz, so an untyped literal or parameter keeps its time
of day. An error is also accepted here.

Trigger: one period is two date columns, and the other is two untyped literals or parameters with a time of day.
--control writes the literals with the type timestamp.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

TYPE_NAME = "timestamp" if IS_CONTROL else ""
# Promotion 1 ends at midnight before the period, 2 contains it, and 3 starts six hours before its end.
SQL = f"""SELECT promotion_id FROM promotions
          WHERE (start_date, end_date) OVERLAPS ({TYPE_NAME} '2024-03-09 18:00', {TYPE_NAME} '2024-03-10 06:00') ORDER BY 1"""
EXPECTED_IDS = [2, 3]

with start_cluster(2, 4, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    try:
        connection.execute("SET cohash.answer_mode = exact")
        connection.execute("SET cohash.deadline = '60s'")
        connection.execute("CREATE TABLE promotions (promotion_id int PRIMARY KEY, start_date date, end_date date)")
        connection.execute(
            "INSERT INTO promotions VALUES (1, '2024-03-01', '2024-03-09'), "
            "(2, '2024-03-01', '2024-03-20'), (3, '2024-03-10', '2024-03-20')"
        )
    except psycopg.Error as error:
        report_inconclusive(f"the load failed: {error}")
    try:
        observed = [row[0] for row in connection.execute(SQL)]
        is_right = observed == EXPECTED_IDS
    except psycopg.Error as error:
        observed, is_right = error.sqlstate, error.sqlstate in ("0A000", "42725", "42883", "22007") and not IS_CONTROL
report_result(is_right, f"expected {EXPECTED_IDS}, observed {observed}")
