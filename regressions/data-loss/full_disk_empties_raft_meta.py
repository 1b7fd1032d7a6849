"""FAIL-6, FAIL-9, STO-5: coordinators whose disks were full during an election start again once there is space.

The three coordinators cannot write (a file size limit of 0 bytes stands for a full disk, which the processes
of a local cluster share). Each is paused for 4 s in turn, so that there is an election. The operator frees
space and restarts the cluster, as docs/operations.md says.

Expected: the cluster starts with its 1,000 rows. With --control, the pauses happen while the disks have space.
"""
import resource
import time

from harness import IS_CONTROL, fetch_records, pause_processes, report_result, start_cluster

ROW_COUNT = 1000

with start_cluster(2, 4, 3) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (sale_id integer) DISTRIBUTED BY (sale_id)")
        connection.execute(f"INSERT INTO sales SELECT * FROM generate_series(1, {ROW_COUNT})")
    time.sleep(3)  # For the release of the staged deltas, after which the log is idle.
    coordinators = cluster.list_processes("coordinator")
    if not IS_CONTROL:
        for coordinator in coordinators:
            resource.prlimit(coordinator["pid"], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    for coordinator in coordinators:
        with pause_processes([coordinator]):
            time.sleep(4)
    time.sleep(3)
    cluster.run_command("stop")
    sizes = [path.stat().st_size for path in sorted(cluster.directory.glob("coordinator-*/raft/*/current/raft-meta"))]
    start = cluster.run_command("start", check=False)
    if start.returncode != 0:
        report_result(False, f"raft-meta has {sizes} bytes; cluster start: {start.stderr.strip()}")
    with cluster.open_connection() as connection:
        row_count = fetch_records(connection, "SELECT count(*) AS row_count FROM sales")[0]["row_count"]
report_result(row_count == ROW_COUNT, f"raft-meta has {sizes} bytes; the cluster starts with {row_count} rows")
