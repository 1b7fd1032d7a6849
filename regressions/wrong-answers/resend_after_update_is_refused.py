"""LOAD-4: a resend with the same rows in another order gives a NOTICE.

The batch resets a flag with UPDATE, then upserts each key once. The resend has the upserts in reverse order.

Expected: the NOTICE. With the bug, 23505.
--rejects instead runs one program twice: CREATE TABLE IF NOT EXISTS, then 1,001 invalid INSERTs in savepoints, each
followed by an INSERT into a table of rejected rows.
--control lets the UPDATE match no row, or has 999 invalid INSERTs.
"""

import sys

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

CREATE_SQL = "CREATE TABLE IF NOT EXISTS products (id integer PRIMARY KEY, is_active boolean)"
UPSERT_SQL = "INSERT INTO products VALUES (%s, true) ON CONFLICT (id) DO UPDATE SET is_active = excluded.is_active"


def upsert_rows(connection, keys):
    connection.execute(f"UPDATE products SET is_active = false WHERE id > {100 if IS_CONTROL else 0}")
    connection.cursor().executemany(UPSERT_SQL, [(key,) for key in keys])


def insert_invalid_rows(connection):
    connection.execute(CREATE_SQL)
    for key in range(999 if IS_CONTROL else 1001):
        try:
            with connection.transaction():
                connection.execute(f"INSERT INTO products VALUES ({key}, 'n/a')")
        except psycopg.DataError:
            connection.execute(f"INSERT INTO rejects VALUES ({key})")


with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute(f"{CREATE_SQL}; CREATE TABLE rejects (id integer)")
    connection.execute("INSERT INTO products VALUES (1, true), (2, true), (3, true)")
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    try:
        for keys in ([1, 2], [2, 1]):
            with connection.transaction():
                connection.execute("SET LOCAL cohash.batch_id = 'catalog'")
                if "--rejects" in sys.argv:
                    insert_invalid_rows(connection)
                else:
                    upsert_rows(connection, keys)
    except psycopg.Error as error:
        report_result(False, f"expected the NOTICE of a resend, got {error.sqlstate}: {error.diag.message_primary}")
    report_result(any("already committed" in notice for notice in notices), f"last notice: {notices[-1:]}")
