"""FAIL-2: a node whose data files are deleted while it runs "writes them again from memory or copies them".

The operator removes the directory `data` of one running node of two, with its files.

Expected: without further action, the partitions are fully replicated again, and a load commits.
With the bug, the node never creates the directory again, so its replicas stay missing until it is restarted.
--control deletes only the files in the directory.
"""

import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, report_result, start_cluster

TIMEOUT_SECONDS = 30

with start_cluster(2, 4) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales (sale_id integer) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales SELECT * FROM generate_series(1, 1000)")
    cluster.run_command("wait")
    time.sleep(2)
    data_directory = Path(cluster.list_processes("node")[0]["data_directory"]) / "data"
    if IS_CONTROL:
        for path in data_directory.iterdir():
            path.unlink()
    else:
        shutil.rmtree(data_directory)
    time.sleep(10)
    result = cluster.run_command("wait", "--timeout", TIMEOUT_SECONDS, check=False)
    if result.returncode == 0:
        connection.execute("INSERT INTO sales VALUES (0)")
report_result(result.returncode == 0, (result.stdout + result.stderr).strip())
