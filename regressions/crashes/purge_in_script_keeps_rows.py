"""BAK-6: when PURGE DELETED ROWS succeeds, no data file holds a row that an earlier statement deleted.

The two statements of docs/backup.md, "Erasing rows", are sent in one message, as `psql -c`, the console
and the HTTP API send them. They share an implicit transaction, so the DELETE commits after the purge.

Expected: an error such as 25001 that leaves the row in the table, or no data file with the address.
With --control, the statements are sent in two messages.
"""
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ADDRESS = "customer-7@example.com"
STATEMENTS = ["DELETE FROM customers WHERE customer_id = 7", "PURGE DELETED ROWS"]


def list_files_with_address(cluster):
    return [
        f"{Path(node['data_directory']).name}/{path.name}"
        for node in cluster.list_processes("node")
        for path in Path(node["data_directory"]).rglob("*.data")
        if ADDRESS.encode() in path.read_bytes()
    ]


with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY, email text)")
    connection.execute(
        "INSERT INTO customers SELECT id, 'customer-' || id || '@example.com' FROM generate_series(1, 1000) id"
    )
    time.sleep(2)
    if not list_files_with_address(cluster):
        report_inconclusive("no data file has the address before the DELETE")
    try:
        for message in STATEMENTS if IS_CONTROL else ["; ".join(STATEMENTS)]:
            connection.execute(message)
    except psycopg.Error as error:
        row_count = connection.execute("SELECT count(*) FROM customers").fetchone()[0]
        report_result(not IS_CONTROL and row_count == 1000, f"refused with {error.sqlstate}; {row_count} rows remain")
    time.sleep(3)
    file_names = list_files_with_address(cluster)
    report_result(not file_names, f"DELETE and PURGE succeeded; data files with the deleted address: {file_names}")
