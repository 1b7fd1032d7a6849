"""LOAD-4: a committed batch id with other parameters is 23505, not a successful resend.

The second UPDATE binds ('Main Street', '5, Bath') where the first bound ('Main Street, 5', 'Bath').
NULL and the text 'null' are confused likewise.

Expected: 23505. With --control, the second UPDATE binds ('Main Street', 'Bath').
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster


def send_batch(connection, street, city):
    with connection.transaction():
        connection.execute("SET LOCAL cohash.batch_id = 'batch-1'")
        connection.execute("UPDATE stores SET street = %s, city = %s", [street, city])


with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE stores (id integer PRIMARY KEY, street text, city text)")
    connection.execute("INSERT INTO stores (id) VALUES (1)")
    send_batch(connection, "Main Street, 5", "Bath")
    try:
        send_batch(connection, "Main Street", "Bath" if IS_CONTROL else "5, Bath")
    except psycopg.Error as error:
        report_result(error.sqlstate == "23505", f"the other batch failed with {error.sqlstate}")
    row = connection.execute("SELECT street, city FROM stores").fetchone()
    report_result(False, f"COMMIT succeeded for other parameters, and the row is still {row}")
