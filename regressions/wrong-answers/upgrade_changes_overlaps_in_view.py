"""After the upgrade from 0.4.0, stored views return other rows or fail, and a stored CHECK makes its table unwritable.

Promise (STO-1; CHANGELOG, 0.5.0): "Existing views and functions keep their meaning until you replace them."

Trigger: views, a function and a CHECK of 0.4.0 call OVERLAPS with an untyped literal, or nullif with char(n) and text. 0.5.0
resolves those built-in calls by its new rules. With `--control` the definitions have the casts that 0.4.0 implied.

Expected: each statement has the same result before and after the upgrade.
"""
import os

import psycopg
from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster

OPTIONS = "-c cohash.answer_mode=exact -c cohash.deadline=60s"
DATE_CAST, TIMESTAMP_CAST, CHAR_CAST = ("::date", "::timestamp", "::char(5)") if IS_CONTROL else ("", "", "")
SCHEMA = f"""
CREATE TABLE stays (id int PRIMARY KEY, first_day date, last_day date, booked_at timestamp, code char(5), label text);
INSERT INTO stays VALUES (1, '2024-02-01', '2024-02-03', '2024-02-01', 'ab', 'x'), (2, '2024-02-03', '2024-02-05', '2024-02-01', 'ab', 'x');
CREATE VIEW changed_rows AS SELECT id FROM stays
  WHERE (first_day, last_day) OVERLAPS ('2024-02-01 10:00'{DATE_CAST}, '2024-02-03 18:00'{DATE_CAST});
CREATE VIEW ambiguous_call AS SELECT id FROM stays
  WHERE (first_day, interval '2 days') OVERLAPS ('2024-02-01'{DATE_CAST}, '2024-02-04'{DATE_CAST});
CREATE VIEW changed_type AS SELECT id FROM stays WHERE nullif(code, label{CHAR_CAST}) = 'ab ';
CREATE FUNCTION is_booked(first_day date, last_day date, booked_at timestamp) RETURNS boolean LANGUAGE sql
  RETURN (first_day, last_day) OVERLAPS (booked_at, '2024-02-04'{TIMESTAMP_CAST});
CREATE TABLE bookings (first_day date, last_day date, booked_at timestamp,
  CHECK (NOT (first_day, last_day) OVERLAPS (booked_at, '2020-01-01'{TIMESTAMP_CAST})))
"""
STATEMENTS = [
    "SELECT id FROM changed_rows ORDER BY id",
    "SELECT id FROM changed_type ORDER BY id",
    "SELECT id FROM ambiguous_call ORDER BY id",
    "SELECT id FROM stays WHERE is_booked(first_day, last_day, booked_at) ORDER BY id",
    "INSERT INTO bookings VALUES ('2024-01-01', '2024-01-02', '2021-01-01')",
]


def fetch_result(connection, sql):
    """Returns the rows, the command tag or the SQLSTATE."""
    try:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return error.sqlstate


if "COHASH_FORMAT_4" not in os.environ:
    report_inconclusive("COHASH_FORMAT_4 is not set")

with start_cluster(2, 8, 1, "--max-heap", 1024, executable=os.environ["COHASH_FORMAT_4"]) as cluster:
    with cluster.open_connection(options=OPTIONS) as connection:
        connection.execute(SCHEMA)
        expected = [fetch_result(connection, sql) for sql in STATEMENTS]
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.run_command("start")
    with cluster.open_connection(options=OPTIONS) as connection:
        observed = [fetch_result(connection, sql) for sql in STATEMENTS]
report_result(observed == expected, f"expected {expected}; observed {observed}")
