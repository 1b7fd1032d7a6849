"""BAK-6: the two statements of "Erasing rows" in docs/backup.md, sent as one query, erase the row or fail.

psql -c, a driver's execute() and the HTTP API run a list of statements as one transaction.

Expected: 25001, as inside BEGIN, or no data file with the deleted row. With --control, the statements are
sent one by one.
"""
import time

import psycopg
from harness import IS_CONTROL, copy_rows, report_result, start_cluster

ADDRESS = "customer-7@example.com"
STATEMENTS = ["DELETE FROM customers WHERE customer_id = 7;", "PURGE DELETED ROWS;"]

with start_cluster(2, 4) as cluster, cluster.open_connection() as connection:
    connection.add_notice_handler(lambda notice: print(notice.message_primary))
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY, email text) "
                       "DISTRIBUTED BY (customer_id)")
    copy_rows(connection, "customers", ((index, f"customer-{index}@example.com") for index in range(10_000)))
    try:
        for query in STATEMENTS if IS_CONTROL else ["\n".join(STATEMENTS)]:
            connection.execute(query)
    except psycopg.errors.ActiveSqlTransaction as error:
        report_result(True, f"refused: {error.diag.message_primary}")
    time.sleep(5)  # For compaction.
    paths = [str(path.relative_to(cluster.directory)) for path in cluster.directory.glob("node-*/data/*.data")
             if ADDRESS.encode() in path.read_bytes()]
report_result(not paths, f"both statements succeeded; files with the deleted row: {paths}")
