"""SET-3, SYS-5: `cluster start --replication-factor` agrees with the factor that the cluster has.

A local cluster changes its replication factor from 2 to 3 by SQL, and is stopped.

Expected: `cluster start` refuses the factor 2, leaves no process running, and accepts the factor 3.
With the bug, it compares the option with the factor at the cluster's creation.
--control leaves the factor at 2, and expects the opposite outcomes.
"""

from harness import IS_CONTROL, is_running, report_result, start_cluster

current_factor, other_factor = (2, 3) if IS_CONTROL else (3, 2)
with start_cluster(3, 3, 1, "--max-heap", 512) as cluster:
    with cluster.open_connection() as connection:
        connection.execute(f"ALTER SYSTEM SET cohash.replication_factor = {current_factor}")
    cluster.run_command("stop")
    refusal = cluster.run_command("start", "--replication-factor", other_factor, check=False)
    running_ids = [process["id"] for process in cluster.list_processes() if is_running(process)]
    acceptance = cluster.run_command("start", "--replication-factor", current_factor, check=False)
report_result(
    refusal.returncode != 0 and not running_ids and acceptance.returncode == 0,
    f"factor {other_factor}: exit code {refusal.returncode} ({refusal.stderr.strip()}), running: {running_ids}; "
    f"factor {current_factor}: exit code {acceptance.returncode} ({acceptance.stderr.strip()})",
)
