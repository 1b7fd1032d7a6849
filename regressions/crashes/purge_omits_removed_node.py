"""BAK-6: when PURGE DELETED ROWS returns, no data file holds a deleted row, apart from the listed exclusions.

A healthy node is removed with `cluster remove-node`. A row is then deleted and purged.

Expected: no data file in the cluster's directory has the row.
With the bug, the removed node's directory keeps its replicas, which docs/backup.md does not list as an exclusion.
Control: no node is removed.
"""

from harness import IS_CONTROL, report_result, start_cluster

MARKER = "erased-person@example.com"

with start_cluster(3, 6) as cluster, cluster.open_connection() as connection:
    connection.execute(
        "CREATE TABLE customers (customer_id bigint PRIMARY KEY, email text) DISTRIBUTED BY (customer_id)"
    )
    connection.execute(f"INSERT INTO customers SELECT id, id || '{MARKER}' FROM generate_series(1, 100) id")
    cluster.run_command("wait")
    if not IS_CONTROL:
        cluster.run_command("remove-node", "node-2")
    connection.execute("DELETE FROM customers")
    connection.execute("PURGE DELETED ROWS")
    marked_files = [
        str(path.relative_to(cluster.directory))
        for path in cluster.directory.rglob("*.data")
        if MARKER.encode() in path.read_bytes()
    ]
report_result(not marked_files, f"the purge succeeded; files that have the deleted rows: {marked_files}")
