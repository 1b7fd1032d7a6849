"""LOAD-4: a resent DELETE is compared by its text and parameters, not by the rows that it finds.

The batch deletes a category and its descendants, which a recursive query lists.

Expected: the identical resend succeeds. 23505 would mean that the id was committed with other rows.
With --control, a subquery without recursion lists the same rows.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster

RECURSIVE_QUERY = """WITH RECURSIVE subtree AS (
    SELECT id FROM categories WHERE id = 1
    UNION ALL SELECT categories.id FROM categories JOIN subtree ON parent_id = subtree.id)
  SELECT id FROM subtree"""
SUBQUERY = "SELECT id FROM categories WHERE id < 4" if IS_CONTROL else RECURSIVE_QUERY


def send_batch(connection):
    with connection.transaction():
        connection.execute("SET LOCAL cohash.batch_id = 'batch-1'")
        connection.execute(f"DELETE FROM categories WHERE id IN ({SUBQUERY})")


with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE categories (id integer PRIMARY KEY, parent_id integer) DISTRIBUTED REPLICATED")
    connection.execute("INSERT INTO categories VALUES (1, NULL), (2, 1), (3, 2), (4, NULL)")
    send_batch(connection)
    try:
        send_batch(connection)
    except psycopg.Error as error:
        report_result(False, f"the identical resend failed with {error.sqlstate}: {error.diag.message_primary}")
    rows = connection.execute("SELECT id FROM categories").fetchall()
    report_result(rows == [(4,)], f"the resend succeeded; rows: {rows}")
