"""P4, FAIL-1, LOAD-12, STO-6: batches within the documented limits stay readable after compaction.

Nodes have the 256 MiB heap that docs/deployment.md lists as the lower default. 80 batches of 4 MB
each load 16 rows of 250,000 characters into a replicated table. The nodes apply each batch.

Expected: the nodes keep running, and the unrelated table `sales` stays readable.
With the bug, compaction copies up to 1,024 of these rows at once, and the nodes exit.
--control loads the same bytes as rows of 10,000 characters.
"""

import os
import threading
import time

import psycopg
from harness import IS_CONTROL, copy_rows, is_running, report_result, start_cluster

os.environ["COHASH_JAVA_OPTIONS"] = "-Dcohash.maxHeapMib=256"
BATCH_COUNT = 80
BATCH_ROW_COUNT, CHARACTER_COUNT = (400, 10_000) if IS_CONTROL else (16, 250_000)


def list_exited_nodes(cluster):
    return [node["id"] for node in cluster.list_processes("node") if not is_running(node)]


def count_sales(connection):
    try:
        return connection.execute("SELECT count(*) FROM sales WHERE sale_id % 2 = 0").fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=10s")
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales SELECT i FROM generate_series(1, 1000) AS g(i)")
    connection.execute("CREATE TABLE products (product_id bigint PRIMARY KEY, document text) DISTRIBUTED REPLICATED")
    for batch_index in range(BATCH_COUNT):
        product_ids = range(batch_index * BATCH_ROW_COUNT, (batch_index + 1) * BATCH_ROW_COUNT)
        timer = threading.Timer(15, connection.cancel)  # A commit would wait 60 s for exited nodes.
        timer.start()
        try:
            copy_rows(
                connection,
                "products",
                ((product_id, os.urandom(CHARACTER_COUNT // 2).hex()) for product_id in product_ids),
            )
        except psycopg.Error as error:
            print(f"batch {batch_index} failed with {error.sqlstate}")
            break
        finally:
            timer.cancel()
        if list_exited_nodes(cluster):
            print(f"a node exited after batch {batch_index}")
            break
    time.sleep(8)  # Compaction starts 1 s after a batch.
    exited_nodes, row_count = list_exited_nodes(cluster), count_sales(connection)
    error_count = sum(
        log.read_text().count("OutOfMemoryError: Java heap") for log in (cluster.directory / "logs").glob("node*")
    )
    report_result(
        not exited_nodes and row_count == 500,
        f"exited nodes: {exited_nodes}; OutOfMemoryErrors: {error_count}; sales: {row_count}",
    )
