"""EXCH-6 and FAIL-1a: an exact query needs one healthy replica of each partition, and an exchange survives a restart.

Trigger: while one node of a pair is down, a transaction runs a large UPDATE, so only the partner has that staged write.
The partner is killed, and the transaction runs a join that needs an exchange. Both nodes return, the partner last.

Expected: the join is answered once the cluster is healthy.
--control kills the first node after the UPDATE, so that both have the staged write.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

ROW_COUNT, TIMEOUT_SECONDS = 1_000_000, 25
JOIN_SQL = "SELECT count(*) FROM prices a JOIN prices b ON a.next_id = b.id WHERE a.amount + b.amount = 2"

with (
    start_cluster(4, 8, 1, "--max-heap", 1024) as cluster,
    cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=10min") as writer,
    ThreadPoolExecutor() as executor,
):
    writer.execute("CREATE TABLE prices (id int PRIMARY KEY, next_id int, amount int) DISTRIBUTED BY (id)")
    writer.execute(
        f"INSERT INTO prices SELECT a * 1000 + b, (a * 1000 + b + 1) % {ROW_COUNT}, 0 "
        f"FROM generate_series(0, {ROW_COUNT // 1000 - 1}) a, generate_series(0, 999) b"
    )
    pair = writer.execute("SELECT node_ids FROM cohash.partitions").fetchone()[0]
    first, partner = (cluster.list_processes("node")[node_id] for node_id in pair)
    if not IS_CONTROL:
        cluster.kill_process(first)
    writer.execute("BEGIN; UPDATE prices SET amount = 1")
    if IS_CONTROL:
        cluster.kill_process(first)
    writer.execute(JOIN_SQL)
    join = executor.submit(lambda: writer.execute(JOIN_SQL).fetchone()[0])
    time.sleep(0.1)
    cluster.kill_process(partner)
    for node in (first, partner):
        time.sleep(6)
        cluster.start_process(node)
    cluster.run_command("wait")
    try:
        outcome = join.result(TIMEOUT_SECONDS)
    except TimeoutError:
        outcome = f"no response {TIMEOUT_SECONDS} s after the cluster was healthy"
        writer.cancel()
        join.exception()
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} ({error.diag.message_primary})"
    report_result(outcome == ROW_COUNT, f"expected a count of {ROW_COUNT}; observed {outcome}")
