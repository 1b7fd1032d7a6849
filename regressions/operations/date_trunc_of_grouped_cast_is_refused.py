"""date_trunc of a grouping key that casts a date to timestamptz fails with 42803. Release 0.4.0 answers it.

Promise (docs/sql.md): GROUP BY takes expressions, as in PostgreSQL 15.

Trigger: the key is day::timestamptz. `--control` casts to timestamp.
"""
from harness import IS_CONTROL, execute_statement, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE sales (day date)")
    key = "day::timestamp" if IS_CONTROL else "day::timestamptz"
    outcome = execute_statement(connection, f"SELECT date_trunc('month', {key}), count(*) FROM sales GROUP BY {key}")
report_result(outcome == "committed", f"the query ended with {outcome!r}")
