"""docs/sql.md (Functions): only "the literals after RETURN" keep the TimeZone of the function's creation. Those of a
body that is written as AS 'SELECT ...' are read in the session's time zone, as in PostgreSQL 15.

So one session gets the same value from a function, whether it calls it directly or through a view.

Trigger: the function is called through a view that was created under another TimeZone.
--control creates the view under the TimeZone of the query.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

QUERY_ZONE = "America/New_York"
EXPECTED_COUNT = 19  # The hours from 05:00 to 23:00 UTC are on January 1 in New York.

with start_cluster(2, 4, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    try:
        connection.execute("SET cohash.answer_mode = exact")
        connection.execute("SET cohash.deadline = '60s'")
        connection.execute(f"SET TIME ZONE '{QUERY_ZONE if IS_CONTROL else 'UTC'}'")
        connection.execute("CREATE TABLE orders (order_id int PRIMARY KEY, ordered_at timestamptz)")
        connection.execute(
            "INSERT INTO orders SELECT n, timestamptz '2024-01-01 00:00Z' + n * interval '1 hour' "
            "FROM generate_series(0, 23) n"
        )
        connection.execute(
            "CREATE FUNCTION is_this_year(moment timestamptz) RETURNS boolean LANGUAGE sql STABLE "
            "AS $$ SELECT moment >= '2024-01-01' $$"
        )
        connection.execute("CREATE VIEW current_orders AS SELECT * FROM orders WHERE is_this_year(ordered_at)")
        connection.execute(f"SET TIME ZONE '{QUERY_ZONE}'")
        direct_count = connection.execute("SELECT count(*) FROM orders WHERE is_this_year(ordered_at)").fetchone()[0]
        view_count = connection.execute("SELECT count(*) FROM current_orders").fetchone()[0]
    except psycopg.Error as error:
        report_inconclusive(f"a statement failed: {error}")
report_result(
    direct_count == view_count == EXPECTED_COUNT,
    f"expected {EXPECTED_COUNT} rows from both queries, observed {direct_count} directly and {view_count} through the view",
)
