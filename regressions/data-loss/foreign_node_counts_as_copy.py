"""P4, FAIL-2: a node that was refused because it has another cluster's disk does not count as a copy.

Node 1 of a cluster of two nodes is started at its usual address (a fixed --port, as in docs/deployment.md),
but on the disk of node 1 of another cluster. The coordinator refuses it. A client inserts rows. Then node 1
gets its own disk back, and the disk of node 0, the only one that fails, is lost.

Expected: the INSERT is not acknowledged, or its rows survive; the foreign disk is unchanged.
With --control, node 1 is started on its own disk.
"""
import subprocess
import threading
import time
from pathlib import Path

import psycopg
from harness import COHASH, IS_CONTROL, fetch_records, report_result, start_cluster

with start_cluster(2, 4) as other, start_cluster(2, 4) as cluster, cluster.open_connection() as connection:
    other.run_command("stop")
    connection.execute("CREATE TABLE sales (sale_id integer PRIMARY KEY) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales SELECT * FROM generate_series(1, 1000)")
    port = connection.execute("SELECT port FROM cohash.nodes WHERE node_id = 1").fetchone()[0]
    node = cluster.list_processes("node")[1]
    cluster.kill_process(node)
    directory = Path((node if IS_CONTROL else other.list_processes("node")[1])["data_directory"])
    coordinator_address = f"127.0.0.1:{cluster.list_processes('coordinator')[0]['rpc_port']}"
    command = [COHASH, "node", "--id=1", f"--port={port}", f"--data-directory={directory}",
               f"--coordinators={coordinator_address}", f"--credentials={cluster.directory / 'credentials'}"]
    with subprocess.Popen(command) as process:
        try:
            time.sleep(12)
            timer = threading.Timer(15, connection.cancel)
            timer.start()
            try:
                connection.execute("INSERT INTO sales SELECT * FROM generate_series(1001, 2000)")
                expected_count = 2000
            except psycopg.Error as error:
                print(f"the INSERT failed with {error.sqlstate}")
                expected_count = 1000
            timer.cancel()
            foreign_files = [] if IS_CONTROL else [path.name for path in (directory / "staged").iterdir()]
        finally:
            process.kill()
    cluster.kill_process(cluster.list_processes("node")[0], wipe=True)
    cluster.start_process(*cluster.list_processes("node"))
    cluster.run_command("wait", "--timeout", 20, check=False)
    try:
        record = fetch_records(connection, "SELECT count(*) AS row_count FROM sales WHERE sale_id % 2 >= 0")[0]
        outcome = record["row_count"], record["_answer"]
    except psycopg.Error as error:
        outcome = error.sqlstate, error.diag.message_primary
report_result(outcome == (expected_count, "exact") and not foreign_files,
              f"{expected_count} rows were acknowledged; got {outcome}; written to the foreign disk: {foreign_files}")
