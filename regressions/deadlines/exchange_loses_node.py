"""P1: killing, pausing or restarting a node may cost time, but never a right answer.

A join and a window over 1.5 million rows pass through two chained exchanges, so every node produces and consumes.
One node at a time is paused, killed or restarted while such queries run back to back.

Expected: every answer is exact and right, and the coordinator's log shows that exchanges ran again.
Control: no faults.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, pause_processes, report_inconclusive, report_result, start_cluster

ROW_COUNT = 1_500_000
PRODUCT_COUNT = 1000
QUERY = """
SELECT count(gap), sum(gap) FROM (
  SELECT a.id - lag(a.id) OVER (PARTITION BY b.product ORDER BY a.id) AS gap
  FROM sales a JOIN sales b ON a.reversed_id = b.id) gaps"""
EXPECTED_ROW = (ROW_COUNT - PRODUCT_COUNT, (ROW_COUNT - PRODUCT_COUNT) * PRODUCT_COUNT)


def inject_faults(cluster):
    nodes = cluster.list_processes("node")
    time.sleep(0.3)
    with pause_processes(nodes[:1]):
        time.sleep(4)
    for node, down_seconds in ((nodes[1], 3), (nodes[2], 0)):
        time.sleep(3)
        cluster.kill_process(node)
        time.sleep(down_seconds)
        cluster.start_process(node)


def run_query(connection):
    try:
        return connection.execute(QUERY).fetchone()
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"


with start_cluster(4, 16) as cluster, cluster.open_connection() as connection, ThreadPoolExecutor() as executor:
    connection.execute("SET cohash.deadline = '2min'; SET cohash.answer_mode = exact")
    connection.execute("CREATE TABLE sales (id integer, reversed_id integer, product integer) DISTRIBUTED BY (id)")
    connection.execute(
        f"INSERT INTO sales SELECT id, {ROW_COUNT - 1} - id, id % {PRODUCT_COUNT} FROM (SELECT 1000 * i + j AS id"
        f" FROM generate_series(0, {ROW_COUNT // 1000 - 1}) i, generate_series(0, 999) j) ids"
    )
    outcomes = [run_query(connection)]
    if not IS_CONTROL:
        faults = executor.submit(inject_faults, cluster)
        while not faults.done():
            outcomes.append(run_query(connection))
        faults.result()
    rerun_count = sum(path.read_text().count("A shuffle starts again") for path in cluster.directory.rglob("*.log"))
wrong_outcomes = [outcome for outcome in outcomes if outcome != EXPECTED_ROW]
if not wrong_outcomes and not IS_CONTROL and rerun_count == 0:
    report_inconclusive("no fault hit a running exchange")
report_result(not wrong_outcomes, f"{len(outcomes)} queries, {rerun_count} reruns, wrong: {wrong_outcomes[:3]}")
