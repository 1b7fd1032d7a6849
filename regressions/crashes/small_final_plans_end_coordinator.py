"""docs/security.md, "Limits of a role": one role cannot crash a coordinator.

In 300 sessions, one role starts an exact query whose final plan is a slow join of about 9 MB. The coordinator has
the smallest default heap, 1 GiB. Expected: the queries wait or fail, and every process keeps running. The bug: the
first buffers of each execution, and the unused ends of the collector's regions, are not charged, so the heap is
exhausted when the pool is full. --control uses 10 sessions.
"""

import time

from harness import IS_CONTROL, is_running, report_result, start_cluster

SESSION_COUNT = 10 if IS_CONTROL else 300
LOAD_SECONDS = 35
SLOW_QUERY = (
    b"SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b,"
    b" (SELECT count(*) AS n FROM regions) r WHERE (a + b + n) % 1000 = 7"
)

with start_cluster(2, 16, 1, "--max-heap", 512) as cluster:
    with cluster.open_connection() as admin:
        admin.execute("CREATE TABLE regions (id int PRIMARY KEY) DISTRIBUTED BY (id)")
        admin.execute("INSERT INTO regions VALUES (1), (2)")
        admin.execute("CREATE ROLE maria PASSWORD 'secret' IN ROLE analysts")
    options = "-c cohash.deadline=2min -c cohash.answer_mode=exact"
    analysts = [cluster.open_connection(user="maria", password="secret", options=options) for _ in range(SESSION_COUNT)]
    for analyst in analysts:
        analyst.pgconn.send_query(SLOW_QUERY)
    end_time, exited_ids = time.monotonic() + LOAD_SECONDS, []
    while time.monotonic() < end_time and not exited_ids:
        time.sleep(1)
        exited_ids = [process["id"] for process in cluster.list_processes() if not is_running(process)]
    for analyst in analysts:
        analyst.close()
report_result(not exited_ids, f"expected no process to exit; exited: {exited_ids}")
