"""SET-3: `cluster start` reopens the directory that it is given, and `--directory` names that cluster.

A stopped cluster's directory is copied, as the changelog's upgrade steps advise, and the original is started
again. The operator then starts the copy, drops a table there with `cohash sql --directory COPY`, and stops it.

Expected: the original keeps its table and keeps running. The copy may start, or be refused.
With the bug, `cluster start` of the copy runs processes on the original's data directories or reports the original's.
Control: the original stays stopped while the copy runs.
"""

import subprocess

import psycopg
from harness import COHASH, IS_CONTROL, Cluster, report_result, start_cluster

with start_cluster(2, 4) as original:
    with original.open_connection() as connection:
        connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY) DISTRIBUTED BY (sale_id)")
        connection.execute("INSERT INTO sales SELECT generate_series(1, 1000)")
    if IS_CONTROL:
        original.run_command("stop")
    copy = Cluster(original.directory.parent / "copy")
    subprocess.run(["cp", "-a", original.directory, copy.directory])
    try:
        started = copy.run_command("start", check=False)
        if started.returncode == 0:
            subprocess.run(
                [COHASH, "sql", "--directory", copy.directory],
                input="DROP TABLE sales;",
                text=True,
                timeout=60,
                capture_output=True,
            )
    finally:
        copy.run_command("stop", check=False)
    was_stopped = not IS_CONTROL and "stopped" in original.run_command("status").stdout
    original.run_command("start")
    with original.open_connection() as connection:
        try:
            row_count = connection.execute("SELECT count(*) FROM sales").fetchone()[0]
        except psycopg.Error as error:
            row_count = f"{error.sqlstate}: {error.diag.message_primary}"
report_result(
    row_count == 1000 and not was_stopped,
    f"cluster start of the copy exited with {started.returncode}; the original's row count is {row_count}; the original was stopped: {was_stopped}",
)
