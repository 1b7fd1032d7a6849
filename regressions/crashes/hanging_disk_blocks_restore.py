"""BAK-5: a restore reports a node that cannot store its replicas, and can be repeated.

Trigger: each fsync of one node of the new cluster blocks while that node still answers polls. With `--control` none blocks.

Expected: RESTORE ends within TIMEOUT_SECONDS, and its repetition succeeds once the disk responds.
"""
import contextlib
import threading
import time

from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

TIMEOUT_SECONDS = 120

with start_isolated_cluster(3, 6, 1) as cluster:
    statement = f"RESTORE FROM '{cluster.directory}/backup'"
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE events (id int PRIMARY KEY) DISTRIBUTED BY (id); INSERT INTO events SELECT generate_series(1, 1000)")
        connection.execute(f"BACKUP TO '{cluster.directory}/backup'")
    for index in cluster.coordinators + cluster.nodes:
        cluster.kill_process(index, wipe=True)
    for index in cluster.coordinators + cluster.nodes:
        cluster.start_process(index)
    if not cluster.wait_until_healthy():
        report_inconclusive("the new cluster did not start")
    with cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") as connection:
        timer = threading.Timer(TIMEOUT_SECONDS, connection.cancel)
        with contextlib.nullcontext() if IS_CONTROL else cluster.inject_system_calls(cluster.nodes[0], "fsync,fdatasync", "delay_enter=600s"):
            time.sleep(3)
            timer.start()
            outcome = execute_statement(connection, statement)
            timer.cancel()
        if outcome not in ("committed", "55000"):
            report_result(False, f"RESTORE: {outcome} (57014 is the cancellation after {TIMEOUT_SECONDS} s)")
        connection.execute(statement)
        row_count = connection.execute("SELECT count(*) FROM events").fetchone()[0]
    report_result(row_count == 1000, f"RESTORE: {outcome}; rows after its repetition: {row_count}")
