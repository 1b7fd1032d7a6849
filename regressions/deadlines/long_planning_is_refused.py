"""P3: a query is refused although every partition is healthy, because its planning outlasts the deadline.

A new coordinator gets a join of 180 tables under a deadline of 50 ms. No sample shortens planning.
Expected: an exact or approximate answer. --control allows 60 s.
"""

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

TABLE_COUNT = 180
QUERY = "SELECT count(*) FROM sensors s0 " + " ".join(
    f"JOIN sensors s{index} ON s{index}.id = s{index - 1}.id" for index in range(1, TABLE_COUNT)
)

with start_cluster(2, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sensors (id integer PRIMARY KEY) DISTRIBUTED BY (id)")
    connection.execute("INSERT INTO sensors SELECT generate_series(1, 100)")
    connection.execute(f"SET cohash.deadline = '{'60s' if IS_CONTROL else '50ms'}'")
    try:
        outcome = fetch_records(connection, QUERY)[0]["_answer"]
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {str(error).splitlines()[0]}"
report_result(outcome in ("exact", "approximate"), outcome)
