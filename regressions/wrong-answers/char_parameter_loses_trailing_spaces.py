"""docs/sql.md (The length of char(n)): where trailing spaces change a result, such as that of LIKE or concat, a query
either keeps them as PostgreSQL 15 does, or fails with 0A000.

Trigger: the value with trailing spaces is a parameter of type char(n).
--control writes the value as a literal of that type.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

VALUE = "'ab   '::char(5)" if IS_CONTROL else "$1"
EXPECTED_ROW = ("ab   |1", True)

with start_cluster(2, 4, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    try:
        connection.execute("SET cohash.answer_mode = exact")
        connection.execute("SET cohash.deadline = '60s'")
        connection.execute("CREATE TABLE codes (code_id int PRIMARY KEY, pattern text)")
        connection.execute("INSERT INTO codes VALUES (1, 'ab___')")
    except psycopg.Error as error:
        report_inconclusive(f"the load failed: {error}")
    try:
        connection.execute(
            f"PREPARE match_code(char(5)) AS SELECT concat({VALUE}, '|', code_id), {VALUE} LIKE pattern FROM codes"
        )
        observed = connection.execute("EXECUTE match_code('ab   ')").fetchone()
        is_right = observed == EXPECTED_ROW
    except psycopg.Error as error:
        observed, is_right = error.sqlstate, error.sqlstate == "0A000" and not IS_CONTROL
report_result(is_right, f"expected {EXPECTED_ROW} or 0A000, observed {observed}")
