"""UPDATE takes the type of a shared parameter from the table's column order, and not from the order of SET.

Promise (SQL-1, API-1): types and implicit casts are PostgreSQL's, which binds assignments as they are written.

Trigger: psycopg sends a named placeholder that occurs twice as one parameter, and a string without a type.
SET names the wider column first, but the table declares the narrower one first. The control declares the
columns in the order of SET.

Expected, as in PostgreSQL 15: the time of day and the leading zeros are kept. An error is accepted too.
"""

import contextlib

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

TIME = "2024-01-31 17:45:00"
CASES = [
    ("timestamp", "date", "UPDATE events SET wide = %(value)s::timestamp, narrow = %(value)s::date", TIME),
    (
        "timestamp",
        "date",
        "UPDATE events SET wide = coalesce(%(value)s, wide), narrow = coalesce(%(value)s, narrow)",
        TIME,
    ),
    ("text", "integer", "UPDATE events SET wide = %(value)s::text, narrow = %(value)s::integer", "007"),
    (
        "timestamp",
        "date",
        "INSERT INTO events (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET wide = %(value)s::timestamp, narrow = %(value)s::date",
        TIME,
    ),
]

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    differences = []
    for wide_type, narrow_type, sql, text in CASES:
        columns = f"wide {wide_type}, narrow {narrow_type}" if IS_CONTROL else f"narrow {narrow_type}, wide {wide_type}"
        connection.execute(f"DROP TABLE IF EXISTS events; CREATE TABLE events (id integer PRIMARY KEY, {columns})")
        connection.execute("INSERT INTO events (id) VALUES (1)")
        with contextlib.suppress(() if IS_CONTROL else psycopg.errors.AmbiguousParameter):
            connection.execute(sql, {"value": text})
            stored_text = connection.execute("SELECT wide::text FROM events", prepare=False).fetchone()[0]
            if stored_text != text:
                differences.append(f"the {wide_type} column stored {stored_text}, expected {text}")
report_result(not differences, "; ".join(differences) or "no value was narrowed")
