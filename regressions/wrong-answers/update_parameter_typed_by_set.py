"""UPDATE skips rows, because a parameter of both SET and WHERE gets its type from SET.

Promise (SQL-1, API-1): types and implicit casts are PostgreSQL's, which analyzes WHERE first.

Trigger: psycopg sends a named placeholder that occurs twice as one parameter, and a string without a
type. It is assigned to a `date` column and compared with a `timestamp` column. The control uses two
parameters.

Expected, as in PostgreSQL 15: both orders before 17:45 are updated.
"""

from harness import IS_CONTROL, report_result, start_cluster

CUTOFF = "2024-01-31 17:45:00"
WHERE_PLACEHOLDER = "%(second)s" if IS_CONTROL else "%(first)s"

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE orders (id integer PRIMARY KEY, order_time timestamp, invoice_date date)")
    connection.execute(
        "INSERT INTO orders VALUES (1, '2024-01-30 09:00'), (2, '2024-01-31 09:00'), (3, '2024-01-31 20:00')"
    )
    connection.execute(
        f"UPDATE orders SET invoice_date = %(first)s WHERE order_time <= {WHERE_PLACEHOLDER}",
        {"first": CUTOFF, "second": CUTOFF},
    )
    updated_ids = [row[0] for row in connection.execute("SELECT id FROM orders WHERE invoice_date NOTNULL ORDER BY id")]
report_result(updated_ids == [1, 2], f"updated the orders {updated_ids}, expected [1, 2]")
