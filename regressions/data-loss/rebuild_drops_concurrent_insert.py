"""A table rebuild that begins with RENAME destroys a row acknowledged before its DROP TABLE.

PostgreSQL blocks the INSERT from the RENAME until the COMMIT, so docs/sql.md requires that a commit fails.
With --control, the INSERT follows the DROP TABLE statement.
"""
import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

with start_cluster() as cluster, cluster.open_connection() as admin, cluster.open_connection() as writer:
    admin.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer)")
    admin.execute("INSERT INTO sales VALUES (1, 10)")
    admin.execute("BEGIN")
    admin.execute("ALTER TABLE sales RENAME TO sales_old")
    admin.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount bigint)")
    admin.execute("INSERT INTO sales SELECT * FROM sales_old")
    if not IS_CONTROL:
        writer.execute("INSERT INTO sales VALUES (2, 20)")
    admin.execute("DROP TABLE sales_old")
    if IS_CONTROL:
        writer.execute("INSERT INTO sales VALUES (2, 20)")
    try:
        outcome = admin.execute("COMMIT").statusmessage
    except psycopg.errors.SerializationFailure as error:
        outcome = error.sqlstate
    records = fetch_records(writer, "SELECT id FROM sales ORDER BY id")
    ids = [record["id"] for record in records]
    report_result(ids == [1, 2], f"rebuild: {outcome}; {records[0]['_answer']} ids {ids}, expected [1, 2]")
