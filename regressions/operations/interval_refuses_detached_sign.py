"""An interval literal with a space after a sign, such as '1 month - 1 day', is refused with 22007.

Promise (docs/sql.md): interval literals work as in PostgreSQL 15. The expected values are from PostgreSQL 15.

Trigger: a space between a sign and its number, as in the usual expression for the last day of a month.
--control leaves out that space.
"""

import re

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

EXPECTED_TEXTS = {
    "1 month - 1 day": "1 mon -1 days",
    "1 month + 1 day": "1 mon 1 day",
    "- 1 day": "-1 days",
    "1 day - 1 second": "1 day -00:00:01",
    "1 day - 01:00:00": "1 day -01:00:00",
}


def format_interval(connection: psycopg.Connection, literal: str) -> str:
    """Returns the text of the interval, or the SQLSTATE."""
    try:
        return connection.execute(f"SELECT (interval '{literal}')::text").fetchone()[0]
    except psycopg.DataError as error:
        return error.sqlstate


try:
    with start_cluster(2, 4, 1, "--max-heap", 512) as cluster, cluster.open_connection() as connection:
        connection.execute("SET cohash.deadline = '30s'")
        observed_texts = {
            literal: format_interval(connection, re.sub(r"([-+]) ", r"\1", literal) if IS_CONTROL else literal)
            for literal in EXPECTED_TEXTS
        }
except psycopg.Error as error:
    report_inconclusive(f"a statement failed: {error}")

report_result(observed_texts == EXPECTED_TEXTS, f"expected: {EXPECTED_TEXTS}\nobserved: {observed_texts}")
