"""P3: a deadline that is shorter than planning ends the query on time, and a longer one answers it.

A new coordinator gets a join of 180 tables under a deadline of 50 ms. No sample shortens planning.
Expected: an answer, or 53000 that names planning as the cause, within 1 s; under 60 s, the exact count.
--control allows 60 s for both.
"""

from deadline_checks import run_query
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

TABLE_COUNT = 180
QUERY = "SELECT count(*) FROM sensors s0 " + " ".join(
    f"JOIN sensors s{index} ON s{index}.id = s{index - 1}.id" for index in range(1, TABLE_COUNT)
)
EXPECTED_OUTCOMES = ("exact", "approximate", "53000 the query could not be planned within the deadline of 50ms")

with start_cluster(2, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sensors (id integer PRIMARY KEY) DISTRIBUTED BY (id)")
    connection.execute("INSERT INTO sensors SELECT generate_series(1, 100)")
    connection.execute(f"SET cohash.deadline = '{'60s' if IS_CONTROL else '50ms'}'")
    outcome, elapsed_seconds = run_query(connection, QUERY)
    connection.execute("SET cohash.deadline = '60s'")
    row = fetch_records(connection, QUERY)[0]
report_result(
    outcome in EXPECTED_OUTCOMES and (IS_CONTROL or elapsed_seconds < 1) and (row["count"], row["_answer"]) == (100, "exact"),
    f"{outcome} after {elapsed_seconds} s; under 60 s, {row['_answer']} count {row['count']}",
)
