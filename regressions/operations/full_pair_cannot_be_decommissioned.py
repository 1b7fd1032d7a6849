"""FAIL-10, FAIL-1: nodes whose disks are full can be decommissioned, as docs/operations.md advises.

The two nodes of a pair hold the same partitions, so their disks fill together (here, a file size limit of
0 bytes). One more batch commits through substitutes. The operator decommissions both nodes. Their replicas
are intact and readable, and the substitutes have the batch.

Expected: the replicas move, and answers are exact. With --control, only one of the two disks is full.
"""
import resource
import time

from harness import IS_CONTROL, fetch_records, report_result, start_cluster

TIMEOUT_SECONDS = 45

with start_cluster(4, 4) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales (sale_id integer) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales SELECT * FROM generate_series(1, 1000)")
    cluster.run_command("wait")
    node_ids = connection.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]
    for node_id in node_ids[:1] if IS_CONTROL else node_ids:
        process_id = cluster.list_processes("node")[node_id]["pid"]
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    connection.execute("INSERT INTO sales SELECT * FROM generate_series(1001, 2000)")
    for node_id in node_ids:
        connection.execute(f"DECOMMISSION NODE {node_id}")
    end_time = time.monotonic() + TIMEOUT_SECONDS
    while (node_count := len(fetch_records(connection, "SELECT * FROM cohash.nodes"))) > 2:
        if time.monotonic() > end_time:
            break
        time.sleep(1)
    record = fetch_records(connection, "SELECT count(*) AS row_count FROM sales WHERE sale_id % 2 >= 0")[0]
report_result(node_count == 2 and record["_answer"] == "exact",
              f"{node_count} nodes are listed; {record['_answer']}, {record['_partitions_included']} of 4 partitions")
