"""docs/sql.md: Cohash follows PostgreSQL 15, and PREPARE and EXECUTE work. No difference is listed for literals.

PostgreSQL reads the literals of a prepared statement when it is prepared. An error at EXECUTE is also accepted here.

Trigger: DateStyle and TimeZone change between PREPARE and EXECUTE.
--control leaves both settings unchanged.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

# Hourly orders on January 2 and 3 and on February 1; only those of the last day pass the first filter.
EXPECTED_COUNTS = (24, 24)

with start_cluster(2, 4, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    try:
        connection.execute("SET cohash.answer_mode = exact")
        connection.execute("SET cohash.deadline = '60s'")
        connection.execute("SET TIME ZONE 'UTC'")
        connection.execute("SET datestyle = 'ISO, DMY'")
        connection.execute("CREATE TABLE orders (order_id int PRIMARY KEY, ordered_at timestamptz, order_date date)")
        connection.execute("""INSERT INTO orders SELECT n, moment, moment::date FROM (
                                SELECT n, timestamptz '2024-01-02 00:00Z' + n * interval '1 hour' AS moment
                                FROM generate_series(0, 743) n) hours WHERE n < 48 OR n >= 720""")
        connection.execute("""PREPARE count_orders AS SELECT count(*) FILTER (WHERE order_date >= '01/02/2024'),
                                count(*) FILTER (WHERE ordered_at >= '2024-02-01') FROM orders""")
        if not IS_CONTROL:
            connection.execute("SET datestyle = 'ISO, MDY'")
            connection.execute("SET TIME ZONE 'America/New_York'")
    except psycopg.Error as error:
        report_inconclusive(f"a statement failed: {error}")
    try:
        observed = connection.execute("EXECUTE count_orders").fetchone()
        is_right = observed == EXPECTED_COUNTS
    except psycopg.Error as error:
        observed, is_right = error.sqlstate, error.sqlstate == "0A000" and not IS_CONTROL
report_result(is_right, f"expected {EXPECTED_COUNTS}, observed {observed}")
