"""A transaction that replaces a column destroys the value of a row acknowledged before its COMMIT.

PostgreSQL blocks the INSERT from the first ALTER TABLE until the COMMIT, so docs/sql.md requires that a
commit fails. With --control, the INSERT follows the COMMIT.
"""
import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

INSERT_SQL = "INSERT INTO sales (id, amount) VALUES (2, 20)"

with start_cluster() as cluster, cluster.open_connection() as admin, cluster.open_connection() as writer:
    admin.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer)")
    admin.execute("INSERT INTO sales VALUES (1, 10)")
    admin.execute("BEGIN")
    admin.execute("ALTER TABLE sales ADD COLUMN wide_amount bigint")
    admin.execute("UPDATE sales SET wide_amount = amount")
    admin.execute("ALTER TABLE sales DROP COLUMN amount")
    admin.execute("ALTER TABLE sales RENAME COLUMN wide_amount TO amount")
    if not IS_CONTROL:
        writer.execute(INSERT_SQL)
    try:
        outcome = admin.execute("COMMIT").statusmessage
    except psycopg.errors.SerializationFailure as error:
        outcome = error.sqlstate
    if IS_CONTROL:
        writer.execute(INSERT_SQL)
    records = fetch_records(writer, "SELECT amount FROM sales ORDER BY id")
    amounts = [record["amount"] for record in records]
    report_result(amounts == [10, 20],
                  f"column replacement: {outcome}; {records[0]['_answer']} amounts {amounts}, expected [10, 20]")
