"""SET-3, FAIL-10: `cluster start` reopens a directory, also after a decommission.

A node's disk is destroyed, and the operator runs DECOMMISSION NODE, as docs/operations.md says for a node
that will not return. The cluster heals, and is later stopped and started.

Expected: `cluster start` succeeds.
With the bug, it waits about 2 minutes for the removed node, then stops every process and exits with 1.
Control: the node is killed, but keeps its directory.
"""

import time

from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

with start_cluster(3, 6) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY) DISTRIBUTED BY (sale_id)")
        connection.execute("INSERT INTO sales SELECT generate_series(1, 1000)")
        cluster.kill_process(cluster.list_processes("node")[2], wipe=not IS_CONTROL)
        connection.execute("DECOMMISSION NODE 2")
        deadline = time.monotonic() + 60
        while connection.execute("SELECT count(*) FROM cohash.nodes").fetchone()[0] > 2:
            if time.monotonic() > deadline:
                report_inconclusive("node 2 was not removed within 60 s")
            time.sleep(0.5)
    cluster.run_command("stop")
    started = cluster.run_command("start", check=False)
    status = cluster.run_command("status", check=False).stdout
report_result(
    started.returncode == 0,
    f"cluster start exited with {started.returncode}: {started.stderr.strip()}; stopped processes: {status.count('stopped')}",
)
