"""SQL-1, P3: a supported query on a healthy cluster is answered, in the default answer mode.

Arithmetic reads `CASE WHEN a = b THEN NULL ELSE total END`, and `a` is not a sum or count.
With --control, each CASE is written as `CASE WHEN a <> b THEN total END`.

Expected: the rows of the `exact` mode.
"""

import psycopg

from harness import IS_CONTROL, copy_rows, report_result, start_cluster


def format_guard(operand, constant, total):
    if IS_CONTROL:
        return f"CASE WHEN {operand} <> {constant} THEN {total} END"
    return f"CASE WHEN {operand} = {constant} THEN NULL ELSE {total} END"


QUERIES = [
    f"SELECT store_id, {format_guard('store_id', 0, 'sum(amount)')} / count(*) FROM orders GROUP BY 1 ORDER BY 1",
    f"SELECT store_id, 100 * {format_guard('grouping(store_id)', 1, 'sum(amount)')} FROM orders GROUP BY ROLLUP (1) ORDER BY 1",
    f"SELECT count(*), sum(amount) / {format_guard('max(quantity)', 0, 'sum(quantity)')} FROM orders",
]

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute(
        "CREATE TABLE orders (id bigint PRIMARY KEY, store_id integer, quantity integer, amount numeric(10,2))"
    )
    copy_rows(connection, "orders", ((index, index % 3, index % 5, index % 97) for index in range(1000)))
    failures = []
    for sql in QUERIES:
        connection.execute("SET cohash.answer_mode = exact")
        expected = connection.execute(sql).fetchall()
        connection.execute("RESET cohash.answer_mode")
        try:
            rows = [row[:2] for row in connection.execute(sql)]
            if rows != expected:
                failures.append(f"{rows}, expected {expected}")
        except psycopg.Error as error:
            failures.append(f"{error.sqlstate} {error.diag.message_primary}")
report_result(not failures, f"{len(failures)} of {len(QUERIES)} queries failed: {failures}")
