"""A TRUNCATE commits without effect if another transaction has replaced its table meanwhile.

With --control, the replacement precedes the TRUNCATE.
"""
import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

REPLACE_SQL = "BEGIN; DROP TABLE prices; CREATE TABLE prices (amount integer); INSERT INTO prices VALUES (10); COMMIT"

with start_cluster() as cluster, cluster.open_connection() as loader, cluster.open_connection() as admin:
    admin.execute("CREATE TABLE prices (amount integer)")
    admin.execute("INSERT INTO prices VALUES (10)")
    if IS_CONTROL:
        admin.execute(REPLACE_SQL)
    loader.execute("BEGIN")
    loader.execute("TRUNCATE prices")
    if not IS_CONTROL:
        admin.execute(REPLACE_SQL)
    try:
        loader.execute("INSERT INTO prices VALUES (10)")
        outcome = loader.execute("COMMIT").statusmessage
    except psycopg.errors.SerializationFailure as error:
        outcome = error.sqlstate
    record = fetch_records(admin, "SELECT sum(amount) AS total FROM prices")[0]
    report_result(record["total"] == 10, f"refresh: {outcome}; {record['_answer']} sum {record['total']}, expected 10")
