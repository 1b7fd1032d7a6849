"""LOAD-8, LOAD-12: a DELETE cascades to any number of rows, also if a restricting key references their table.

10,000 customers have 200 orders each, with keys of 40 characters. One row of `returns` references an order that
stays. docs/loading.md limits the deleted keys, but "not the rows to which it cascades".

Expected: the DELETE commits. With the bug, it fails with 54000, because one request holds every cascaded key.
With --control, `returns` is empty.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

CUSTOMER_COUNT, ORDER_COUNT = 10_000, 2_000_000

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute(f"""
        CREATE TABLE customers (id integer PRIMARY KEY) DISTRIBUTED BY (id);
        CREATE TABLE orders (id text PRIMARY KEY, customer_id integer)
          COLOCATE WITH customers (customer_id) ON DELETE CASCADE;
        CREATE TABLE returns (id integer PRIMARY KEY, order_id text REFERENCES orders) DISTRIBUTED BY (id);
        INSERT INTO customers SELECT * FROM generate_series(0, {CUSTOMER_COUNT});
        INSERT INTO orders VALUES ('returned', 0)""")
    if not IS_CONTROL:
        connection.execute("INSERT INTO returns VALUES (1, 'returned')")
    with connection.cursor().copy("COPY orders FROM STDIN") as copy:
        copy.write("".join(f"{number:040x}\t{number % CUSTOMER_COUNT + 1}\n" for number in range(ORDER_COUNT)))
    try:
        outcome = connection.execute("DELETE FROM customers WHERE id > 0").statusmessage
    except psycopg.errors.ProgramLimitExceeded as error:
        outcome = f"{error.sqlstate} {error}"
    (order_count,) = connection.execute("SELECT count(*) FROM orders").fetchone()
    report_result(order_count == 1, f"{outcome}; {order_count} orders remain")
