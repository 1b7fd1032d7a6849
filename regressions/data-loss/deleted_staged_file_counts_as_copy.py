"""P4, FAIL-1, FAIL-2: a substitute holds the second copy of a batch, and fetches it again if it loses its files.

One replica's node is down, so a substitute holds the second copy of an acknowledged batch. The substitute's files
`staged/*.deltas` are deleted while it runs. Thirty seconds later the disk of the other replica is lost.

Expected: the substitute has written the batch again, as for deleted data files, so all 2,000 rows survive.
With the bug, it keeps counting as a holder, and the batch is lost with one further disk.
--control restarts the substitute after the deletion.
"""

import time
from pathlib import Path

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ROW_COUNT = 2_000
REPAIR_SECONDS = 30

with start_cluster(3, 1) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '10s'")
    connection.execute("CREATE TABLE sales (sale_id integer) DISTRIBUTED BY (sale_id)")
    connection.execute("INSERT INTO sales SELECT * FROM generate_series(1, 1000)")
    cluster.run_command("wait")
    time.sleep(2)
    nodes = cluster.list_processes("node")
    node_ids = connection.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]
    stopped_node, partner = (nodes[node_id] for node_id in node_ids)
    substitute = next(node for node in nodes if node not in (stopped_node, partner))
    cluster.kill_process(stopped_node)
    connection.execute(f"INSERT INTO sales SELECT * FROM generate_series(1001, {ROW_COUNT})")
    paths = list(Path(substitute["data_directory"]).glob("staged/*.deltas"))
    if not paths:
        report_inconclusive("the substitute has no staged file")
    for path in paths:
        path.unlink()
    if IS_CONTROL:
        cluster.kill_process(substitute)
        cluster.start_process(substitute)
    time.sleep(REPAIR_SECONDS)
    cluster.kill_process(partner, wipe=True)
    cluster.run_command("start")
    cluster.run_command("wait", "--timeout", 15, check=False)
    connection.execute("SET cohash.answer_mode = exact")
    try:
        outcome = len(connection.execute("SELECT sale_id FROM sales").fetchall())
    except psycopg.Error as error:
        outcome = f"{error.sqlstate}: {error.diag.message_primary}"
report_result(outcome == ROW_COUNT, f"expected {ROW_COUNT} rows, got {outcome}")
