"""A parameter that INSERT assigns to two columns is narrowed to the type of the first.

Promise (SQL-1, API-1): types and implicit casts are PostgreSQL's, which refuses both statements with
42P08 ("inconsistent types deduced for parameter $1").

Trigger: psycopg sends a named placeholder that occurs twice as one parameter, and a string without a
type. One goes into a `date` and a `timestamp` column, and one into a `timestamp` and a `timestamptz`
column. The control gives each column its own parameter.

Expected: the time of day and the offset are kept, or an error.
"""

import contextlib

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

PLACEHOLDERS = "%(first)s, %(second)s" if IS_CONTROL else "%(first)s, %(first)s"
CASES = [
    ("date", "timestamp", "2024-01-31 17:45:00", "2024-01-31 17:45:00"),
    ("timestamp", "timestamptz", "2024-01-31 17:45:00+05", "2024-01-31 12:45:00+00"),
]

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    differences = []
    for first_type, second_type, text, expected_text in CASES:
        table = f"events_{second_type}"
        connection.execute(f"CREATE TABLE {table} (local_time {first_type}, event_time {second_type})")
        with contextlib.suppress(() if IS_CONTROL else psycopg.ProgrammingError):
            connection.execute(f"INSERT INTO {table} VALUES ({PLACEHOLDERS})", {"first": text, "second": text})
        for (stored_text,) in connection.execute(f"SELECT event_time::text FROM {table}"):
            if stored_text != expected_text:
                differences.append(f"the {second_type} column stored {stored_text}, expected {expected_text}")
report_result(not differences, "; ".join(differences) or "no value was narrowed")
