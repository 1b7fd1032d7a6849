"""A large INSERT ... ORDER BY ... ON CONFLICT DO NOTHING stores other rows than the first of each key.

Promise (docs/sql.md): statements follow PostgreSQL 15, and "Differences from PostgreSQL" lists no
exception for the ORDER BY of an INSERT. docs/loading.md, "Large writes", changes only where a statement runs.

Trigger: the statement keeps the latest price of each product, from 150,000 source rows, which makes
it a large write. `--control` has 50,000 source rows.

Expected: each of the 1,000 products has its row with the greatest sequence_number.
"""
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

PRODUCT_COUNT = 1000
ROW_COUNT = 50_000 if IS_CONTROL else 150_000

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE price_changes (sequence_number integer PRIMARY KEY, product_id integer)")
    connection.execute("CREATE TABLE latest_prices (product_id integer PRIMARY KEY, sequence_number integer)")
    copy_rows(connection, "price_changes", ((index, index % PRODUCT_COUNT) for index in range(ROW_COUNT)))
    connection.execute("""INSERT INTO latest_prices SELECT product_id, sequence_number FROM price_changes
                          ORDER BY sequence_number DESC ON CONFLICT DO NOTHING""")
    rows = connection.execute("SELECT * FROM latest_prices").fetchall()
latest_count = sum(sequence_number == ROW_COUNT - PRODUCT_COUNT + product_id for product_id, sequence_number in rows)
report_result(latest_count == len(rows) == PRODUCT_COUNT, f"{latest_count} of {len(rows)} products have their latest row")
