"""LOAD-4, LOAD-5: a resent INSERT that reads tables is compared by its text, not by the rows that it finds.

An INSERT with a recursive query appends the next five days to `calendar`, and is resent under its batch id.

Expected: a NOTICE, and no change. With the bug, the resend fails with 23505 "committed with different rows".
--control computes the days with generate_series.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

SOURCE = (
    "SELECT last_day + i FROM (SELECT max(day) AS last_day FROM calendar) AS c, generate_series(1, 5) AS g(i)"
    if IS_CONTROL
    else """WITH RECURSIVE days (day, day_count) AS (
               SELECT max(day) + 1, 1 FROM calendar
               UNION ALL SELECT day + 1, day_count + 1 FROM days WHERE day_count < 5)
             SELECT day FROM days"""
)


def send_batch(connection):
    try:
        connection.execute(
            f"BEGIN; SET LOCAL cohash.batch_id = 'extend-calendar'; INSERT INTO calendar {SOURCE}; COMMIT"
        )
        return "committed"
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"


with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE calendar (day date PRIMARY KEY) DISTRIBUTED REPLICATED")
    connection.execute("INSERT INTO calendar VALUES ('2027-01-01')")
    outcomes = [send_batch(connection), send_batch(connection)]
    row_count = connection.execute("SELECT count(*) FROM calendar").fetchone()[0]
    report_result(outcomes == ["committed"] * 2 and row_count == 6, f"outcomes: {outcomes}; row count: {row_count}")
