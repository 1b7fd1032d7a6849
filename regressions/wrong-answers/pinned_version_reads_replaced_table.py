"""P4, ANS-10: a query at a pinned load version reads that version, or fails with 22023.

A report is computed at a version. The table is then replaced in the documented way (DROP, CREATE and
INSERT in one transaction), and the report is repeated with cohash.load_version set to that version.

Expected: the same row count, or an error. With --control, TRUNCATE and INSERT replace the rows.
"""
import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

CREATE_TABLE = "CREATE TABLE prices (id integer PRIMARY KEY)"
QUERY = "SELECT count(*) FROM prices"

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute(CREATE_TABLE)
    connection.execute("INSERT INTO prices SELECT * FROM generate_series(1, 100)")
    [expected] = fetch_records(connection, QUERY)
    with connection.transaction():
        connection.execute("TRUNCATE prices" if IS_CONTROL else f"DROP TABLE prices; {CREATE_TABLE}")
        connection.execute("INSERT INTO prices SELECT * FROM generate_series(1, 120)")
    try:
        connection.execute(f"SET cohash.load_version = {expected['_load_version']}")
        [actual] = fetch_records(connection, QUERY)
    except psycopg.Error as error:
        report_result(not IS_CONTROL and error.sqlstate != "XX000", f"the query failed with {error.sqlstate}")
    report_result(
        actual == expected,
        f"count {actual['count']}, {actual['_answer']} at version {actual['_load_version']}; "
        f"earlier: count {expected['count']}, {expected['_answer']} at version {expected['_load_version']}",
    )
