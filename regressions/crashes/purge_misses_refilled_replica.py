"""BAK-6: when PURGE DELETED ROWS returns, no data file holds a row that was deleted before it began.

A row is deleted. A data file of one node is damaged just before the purge, which therefore finds the damage. The node
drops the replica and copies it from its partner, which is still rewriting it. A client polls `cohash.cluster` meanwhile.

Expected: the purge fails, or the row's text is in no file of a node.
With the bug, the purge succeeds, and the refilled replica has the deleted row.
--control damages no file.
"""

import concurrent.futures
import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ROW_COUNT = 3_000_000
DELETED_TEXT = "erased-customer-7f3a9c"


def find_files_with_text(cluster):
    return [
        str(path.relative_to(cluster.directory))
        for node in cluster.list_processes("node")
        for path in Path(node["data_directory"]).rglob("*.data")
        if DELETED_TEXT.encode() in path.read_bytes()
    ]


def damage_largest_file(node):
    path = max(Path(node["data_directory"]).glob("data/*.data"), key=lambda path: path.stat().st_size)
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        value = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([value ^ 1]))


def purge_rows(cluster):
    with cluster.open_connection() as connection:
        connection.execute("PURGE DELETED ROWS")


with start_cluster(2, 1) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '60s'")
    connection.execute("CREATE TABLE customers (customer_id bigint PRIMARY KEY, name text)")
    with connection.cursor().copy("COPY customers FROM STDIN") as copy:
        copy.write(f"0\t{DELETED_TEXT}\n" + "".join(f"{index}\tname-{index}\n" for index in range(1, ROW_COUNT)))
    cluster.run_command("wait")
    time.sleep(10)
    connection.execute("DELETE FROM customers WHERE customer_id = 0")
    cluster.run_command("wait")
    time.sleep(3)
    if not find_files_with_text(cluster):
        report_inconclusive("no data file has the text before the purge")
    if not IS_CONTROL:
        damage_largest_file(cluster.list_processes("node")[0])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        purge = executor.submit(purge_rows, cluster)
        while not purge.done():
            connection.execute("SELECT * FROM cohash.cluster")
            time.sleep(0.1)
    if isinstance(purge.exception(), psycopg.Error):
        report_result(True, f"the purge failed: {purge.exception()}")
    purge.result()
    cluster.run_command("wait")
    time.sleep(5)
    paths = find_files_with_text(cluster)
report_result(not paths, f"the purge succeeded; files with the deleted row: {paths}")
