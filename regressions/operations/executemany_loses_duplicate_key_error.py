"""With psycopg 3 in autocommit mode, a duplicate key in `executemany` gives no 23505, and leaves the connection unusable.

Promise (docs/clients.md): psycopg 3.1 and 3.2 work, and clients connect as to PostgreSQL 15. There the same call raises
UniqueViolation, and the connection accepts the next statement.

Trigger: `executemany`, which uses a pipeline, inserts an existing primary key outside a transaction block. Cohash
reports the violation only at Sync, after the CommandComplete of every INSERT, which psycopg does not handle.
--control leaves out the duplicate key.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster


def describe_outcome(action) -> str:
    """Returns "succeeded", the SQLSTATE, or an error that has none."""
    try:
        action()
        return "succeeded"
    except (psycopg.Error, IndexError) as error:
        return getattr(error, "sqlstate", None) or repr(error)


rows = [(2,), (4 if IS_CONTROL else 1,), (3,)]
try:
    with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
        connection = cluster.open_connection()
        connection.execute("SET cohash.deadline = '30s'; CREATE TABLE sales (id integer PRIMARY KEY)")
        connection.execute("INSERT INTO sales VALUES (1)")
        observed = (
            describe_outcome(lambda: connection.cursor().executemany("INSERT INTO sales VALUES (%s)", rows)),
            describe_outcome(lambda: connection.execute("SELECT 1")),
        )
        connection.close()
except psycopg.Error as error:
    report_inconclusive(f"the set-up failed: {error}")

expected = ("succeeded" if IS_CONTROL else "23505", "succeeded")
report_result(observed == expected, f"expected (executemany, next statement): {expected}; observed: {observed}")
