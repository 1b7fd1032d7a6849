"""When PURGE DELETED ROWS returns, no data file has a value of a row that was deleted before it (docs/backup.md).

Trigger: while the purge rewrites a partition, one batch updates many other rows of the deleted row's table, and loads
another table. It writes the changed column again, with the deleted row's value, to a file that the other table keeps in use.

With --control, the batch commits before the purge.
"""
import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, Cluster, copy_rows, report_result, start_cluster

ROW_COUNT = 1_000_000
DELETED_VALUE = "deleted-value"


def list_data_files(cluster: Cluster) -> set[Path]:
    return {path for node in cluster.list_processes("node") for path in Path(node["data_directory"], "data").glob("*.data")}


def has_deleted_value(path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return DELETED_VALUE.encode() in path.read_bytes()
    return False


with start_cluster(2, 1) as cluster, cluster.open_connection() as connection, cluster.open_connection() as feed:
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY, name text, status text) DISTRIBUTED BY (customer_id)")
    connection.execute("CREATE TABLE documents (document_id integer PRIMARY KEY, body text) DISTRIBUTED REPLICATED")
    copy_rows(connection, "customers", ((index, f"name {index}", None if index else DELETED_VALUE) for index in range(ROW_COUNT)))
    connection.execute("DELETE FROM customers WHERE customer_id = 0")
    feed.execute("BEGIN")
    with feed.cursor().copy("COPY customers FROM STDIN (ON_CONFLICT update)") as copy:
        for index in range(1, ROW_COUNT, 40):
            copy.write_row((index, f"name {index}", "active"))
    copy_rows(feed, "documents", ((index, random.Random(index).randbytes(2000).hex()) for index in range(1000)))
    if IS_CONTROL:
        feed.execute("COMMIT")
    earlier_files = list_data_files(cluster)
    with ThreadPoolExecutor() as executor:
        purge = executor.submit(connection.execute, "PURGE DELETED ROWS")
        while not purge.done() and list_data_files(cluster) <= earlier_files:
            time.sleep(0.002)
        feed.execute("COMMIT")
        purge.result()
    paths = [f"{path.parents[1].name}/{path.name}" for path in list_data_files(cluster) if has_deleted_value(path)]
    report_result(not paths, f"after the purge, these files have the deleted value: {paths}")
