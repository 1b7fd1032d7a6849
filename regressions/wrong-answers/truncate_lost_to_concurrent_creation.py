"""Two refreshes that begin with CREATE TABLE IF NOT EXISTS and TRUNCATE leave the rows of both.

With --control, the table exists before either begins.
"""
import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

CREATE_SQL = "CREATE TABLE IF NOT EXISTS prices (amount integer)"
INSERT_SQL = "INSERT INTO prices VALUES (10)"

with start_cluster() as cluster, cluster.open_connection() as first, cluster.open_connection() as second:
    if IS_CONTROL:
        first.execute(CREATE_SQL)
    for connection in (first, second):
        connection.execute("BEGIN")
        connection.execute(CREATE_SQL)
        connection.execute("TRUNCATE prices")
    outcomes = []
    for connection in (first, second):
        try:
            connection.execute(INSERT_SQL)
            outcomes.append(connection.execute("COMMIT").statusmessage)
        except psycopg.errors.SerializationFailure as error:
            outcomes.append(error.sqlstate)
    record = fetch_records(first, "SELECT sum(amount) AS total FROM prices")[0]
    report_result(record["total"] == 10,
                  f"refreshes: {outcomes}; {record['_answer']} sum {record['total']}, expected 10")
