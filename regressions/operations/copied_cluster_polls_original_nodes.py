"""SET-3: "A copy of a local cluster's directory is a separate cluster, with ports of its own."

The directory of an idle, running cluster is copied. The original then commits a batch, and the copy is started.

Expected: the copy answers exactly with the rows that it had, and takes a load.
With the bug, the copy's coordinator polls the original's nodes at their recorded addresses. It takes their later
version for a rollback of its own log, and records that, so the copy never accepts its nodes or a write again.
--control commits no batch after the copy.
"""

import contextlib
import subprocess
import time

import psycopg
from harness import IS_CONTROL, Cluster, fetch_records, report_result, start_cluster

START_TIMEOUT_SECONDS = 45

with start_cluster(2, 4) as original, original.open_connection() as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales SELECT generate_series(1, 1000)")
    original.run_command("wait")
    time.sleep(3)
    copy = Cluster(original.directory.parent / "copy")
    subprocess.run(["cp", "-a", original.directory, copy.directory], check=True)
    if not IS_CONTROL:
        connection.execute("INSERT INTO sales VALUES (0)")
    try:
        with contextlib.suppress(subprocess.TimeoutExpired):
            copy.run_command("start", timeout=START_TIMEOUT_SECONDS, check=False)
        original.run_command("stop")
        with copy.open_connection() as copy_connection:
            copy_connection.execute("SET cohash.deadline = '10s'")
            copy_connection.execute("INSERT INTO sales VALUES (-1)")
            record = fetch_records(copy_connection, "SELECT count(*) FROM sales WHERE sale_id % 2 < 2")[0]
            outcome = (record["_answer"], record["count"])
    except psycopg.Error as error:
        outcome = (error.sqlstate, error.diag.message_primary)
    finally:
        copy.run_command("stop", check=False)
report_result(outcome == ("exact", 1001), f"expected an exact count of 1001 in the copy, got {outcome}")
