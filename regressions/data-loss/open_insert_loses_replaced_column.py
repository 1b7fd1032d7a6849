"""A batch commits its value into a column that another transaction has dropped and replaced meanwhile.

PostgreSQL blocks the ALTER TABLE until the batch ends, so docs/sql.md requires that a commit fails.
With --control, the batch commits first.
"""
import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

with start_cluster() as cluster, cluster.open_connection() as admin, cluster.open_connection() as writer:
    admin.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer)")
    admin.execute("ALTER TABLE sales ADD COLUMN wide_amount bigint")
    writer.execute("BEGIN")
    writer.execute("INSERT INTO sales (id, amount) VALUES (1, 10)")
    if IS_CONTROL:
        writer.execute("COMMIT")
    with admin.transaction():
        admin.execute("ALTER TABLE sales RENAME COLUMN amount TO narrow_amount")
        admin.execute("ALTER TABLE sales RENAME COLUMN wide_amount TO amount")
        admin.execute("UPDATE sales SET amount = narrow_amount")
        admin.execute("ALTER TABLE sales DROP COLUMN narrow_amount")
    try:
        outcome = writer.execute("COMMIT").statusmessage
    except psycopg.errors.SerializationFailure as error:
        outcome = error.sqlstate
    amounts = [record["amount"] for record in fetch_records(admin, "SELECT amount FROM sales")]
    expected = [10] if outcome == "COMMIT" else []
    report_result(amounts == expected, f"batch: {outcome}; amounts {amounts}, expected {expected}")
