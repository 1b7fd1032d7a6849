"""docs/loading.md, "Limits": a batch needs about twice the size of its values on the coordinator's disk.

A transaction inserts 90,000 keys (under 1 MB) and deletes 200 of them, one statement each. Every
DELETE allocates a new index of all keys, 4 MB, which is kept until the transaction ends: up to
512 MiB outside the heap, and the rest on disk. A file size limit of 128 MiB emulates the free space.

Expected: the transaction commits. With --control, one DELETE removes the 200 rows.
"""
import resource

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

ROW_COUNT = 90_000
DELETED_COUNT = 200

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE items (id bigint PRIMARY KEY)")
    [coordinator] = cluster.list_processes("coordinator")
    resource.prlimit(coordinator["pid"], resource.RLIMIT_FSIZE, (128 << 20, resource.RLIM_INFINITY))
    statement_count = 0
    try:
        with connection.transaction():
            connection.execute(f"INSERT INTO items SELECT * FROM generate_series(1, {ROW_COUNT})")
            for last_id in [DELETED_COUNT] if IS_CONTROL else range(1, DELETED_COUNT + 1):
                statement_count += 1
                connection.execute("DELETE FROM items WHERE id <= %s", [last_id])
    except psycopg.Error as error:
        report_result(False, f"DELETE {statement_count} failed with {error.sqlstate}: {error.diag.message_primary}")
    row_count = connection.execute("SELECT count(*) FROM items").fetchone()[0]
    report_result(row_count == ROW_COUNT - DELETED_COUNT, f"the transaction committed {row_count} rows")
