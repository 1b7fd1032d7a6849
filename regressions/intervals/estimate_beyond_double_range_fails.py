"""P3: a query that succeeds exactly does not fail because its bounds leave the range of a double.

Trigger: a sampled sum of numerics of 900 digits, and arithmetic on a sampled sum of doubles that are infinite.
The control uses 90 digits and finite doubles.

Expected: approximate answers, not SQLSTATE 22003.
"""

import psycopg

from harness import IS_CONTROL, report_result, start_cluster

digit_count = 90 if IS_CONTROL else 900
large_value = "1000" if IS_CONTROL else "Infinity"
queries = [
    f"SELECT sum((id || repeat('7', {digit_count}))::numeric) FROM numbers",
    "SELECT sum(ratio) * 2 + 1 FROM numbers",
]
failures = []
with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.deadline=30s")
    connection.execute("CREATE TABLE numbers (id integer PRIMARY KEY, ratio double precision)")
    connection.execute(
        f"INSERT INTO numbers SELECT i, CASE WHEN i % 2 = 0 THEN '{large_value}'::float8 ELSE i END"
        " FROM generate_series(1, 200) i"
    )
    connection.execute("SET cohash.sample_percent = 50")
    for query in queries:
        try:
            connection.execute(query)
        except psycopg.Error as error:
            failures.append(f"{query}: {error.sqlstate}")
report_result(not failures, f"failed queries: {failures}")
