"""A MERGE that deletes over 100,000 rows cannot update a row that a small earlier statement of its transaction has written.

Promise: MERGE works as in PostgreSQL (docs/sql.md), and can write any number of rows. A statement can replace a row of its
own transaction until the transaction has written 100,000 rows of the table (docs/loading.md, "Updates and upserts").
Trigger: a transaction updates one row. Its next statement is a MERGE that deletes 119,000 rows and updates the other 1,000,
that row among them.
With --control, the transaction runs only the MERGE.
"""

import psycopg
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

ROW_COUNT, KEPT_COUNT = 120_000, 1_000
with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    connection.execute("""SET cohash.answer_mode = exact; SET cohash.deadline = '60s';
                          CREATE TABLE stock (id bigint PRIMARY KEY, units bigint) DISTRIBUTED BY (id);
                          CREATE TABLE stores (store_id bigint PRIMARY KEY) DISTRIBUTED BY (store_id);
                          CREATE TABLE counts (id bigint PRIMARY KEY, store_id bigint, units bigint) COLOCATE WITH stores (store_id)""")
    copy_rows(connection, "stock", ((key, 1) for key in range(ROW_COUNT)))
    copy_rows(connection, "stores", ((key,) for key in range(ROW_COUNT)))
    copy_rows(connection, "counts", ((key, key, 5 if key < KEPT_COUNT else 0) for key in range(ROW_COUNT)))
    statements = [
        "BEGIN",
        *([] if IS_CONTROL else ["UPDATE stock SET units = 2 WHERE id = 7"]),
        "MERGE INTO stock USING counts ON stock.id = counts.id WHEN MATCHED AND counts.units = 0 THEN DELETE "
        "WHEN MATCHED THEN UPDATE SET units = counts.units",
        "COMMIT",
    ]
    try:
        for sql in statements:
            connection.execute(sql)
        observed = connection.execute("SELECT count(*), sum(units)::bigint FROM stock").fetchone()
    except psycopg.Error as error:
        observed = f"{sql[:6]} failed with {error.sqlstate} ({error.diag.message_primary})"
    expected = (KEPT_COUNT, 5 * KEPT_COUNT)
    report_result(observed == expected, f"expected: the row count and the sum {expected}; observed: {observed}")
