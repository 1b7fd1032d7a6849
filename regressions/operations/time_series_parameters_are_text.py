"""SQL-1, API-1: the parameters of a generate_series of timestamps get their types as in PostgreSQL.

The client leaves the types to the server, as asyncpg and the HTTP API do, and psycopg does for strings.

Expected: three months. With --control, the parameters have casts.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster

PARAMETER = "%s::timestamptz" if IS_CONTROL else "%s"
QUERY = f"SELECT * FROM generate_series({PARAMETER}, {PARAMETER}, interval '1 month')"

with start_cluster() as cluster, cluster.open_connection() as connection:
    try:
        rows = connection.execute(QUERY, ["2024-01-01", "2024-03-01"]).fetchall()
    except psycopg.Error as error:
        report_result(False, f"the query failed with {error.sqlstate}: {error.diag.message_primary}")
    report_result(len(rows) == 3, f"{len(rows)} rows; expected: 3")
