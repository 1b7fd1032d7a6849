"""`cohash.query_history` lists a write that failed and stored nothing as `exact`, with its row count.

Promise (docs/console.md, "History"; docs/monitoring.md): each entry says why it failed. Its `state` is then `failed`, and
`sqlstate` and `detail` have the error.

Trigger: a single INSERT ... SELECT fails with 23505. The output also shows the entry of an UPDATE that a later error in
its script rolled back, which does not affect the exit code.
--control inserts new keys, and leaves out the later error.
"""

import psycopg
from harness import IS_CONTROL, execute_statement, fetch_records, report_inconclusive, report_result, start_cluster

INSERT_SQL = f"INSERT INTO sales SELECT id + {100 if IS_CONTROL else 0}, amount FROM sales"
UPDATE_SQL = "UPDATE sales SET amount = 0"

try:
    with start_cluster(2, 8, 1, "--max-heap", 512) as cluster, cluster.open_connection() as connection:
        connection.execute("SET cohash.deadline = '30s'")
        connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer)")
        connection.execute("INSERT INTO sales SELECT id, id FROM generate_series(1, 10) AS id")
        insert_outcome = execute_statement(connection, INSERT_SQL)
        update_outcome = execute_statement(connection, UPDATE_SQL + ("" if IS_CONTROL else "; SELECT 1 / 0"))
        entries = fetch_records(
            connection, "SELECT query, state, row_count, sqlstate, detail FROM cohash.query_history"
        )
except psycopg.Error as error:
    report_inconclusive(f"a statement failed: {error}")

if insert_outcome != ("committed" if IS_CONTROL else "23505"):
    report_inconclusive(f"the INSERT ended with {insert_outcome}")
print(
    f"the script with the UPDATE ended with {update_outcome}: {[entry for entry in entries if entry['query'] == UPDATE_SQL]}"
)
insert_entries = [entry for entry in entries if entry["query"] == INSERT_SQL]
expected_sqlstate = None if IS_CONTROL else insert_outcome
report_result(
    all(entry["sqlstate"] == expected_sqlstate for entry in insert_entries),
    f"expected: the entry of the INSERT has the SQLSTATE {expected_sqlstate}; observed: {insert_entries}",
)
