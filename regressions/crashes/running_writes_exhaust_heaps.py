"""docs/security.md, "Limits of a role": one role cannot crash a coordinator or lock the others out.
docs/internals/dispatch.md, "Memory": fragments reserve from the memory pool.

An analyst, who may write only in a schema of their own, starts a slow CREATE TABLE AS with a broadcast of
about 10 MB in 80 sessions, two a second. The nodes have heaps of 512 MiB, and the coordinator 1 GiB. Another
role runs a report and a loader inserts single rows meanwhile. Expected: no process exits, and the other roles'
statements do not fail for memory; the analyst's may fail. The bug: each running write keeps its broadcast on the
coordinator and on every node outside the pool, so the heaps fill. --control broadcasts 100 kB instead.
"""

import collections
import concurrent.futures
import contextlib
import re
import threading
import time

import psycopg
from harness import IS_CONTROL, is_running, report_result, start_cluster

SESSION_COUNT = 80
LOAD_SECONDS = 60
SLOW_WRITE = (
    "CREATE TABLE sandbox.matches_{} AS SELECT l.line_id, d.id FROM lines l"
    " JOIN documents d ON d.body LIKE '%' || l.amount || '%'"
)
REPORT = "SELECT product_id, sum(amount) FROM lines GROUP BY 1 ORDER BY 2 DESC LIMIT 10"
INSERT = "INSERT INTO readings VALUES (1)"


def repeat_statement(connection, sql, stop_event):
    outcomes = collections.Counter()
    while not stop_event.wait(0.05) and not connection.closed:
        try:
            connection.execute(sql)
            outcomes["ok"] += 1
        except psycopg.Error as error:
            outcomes[f"{error.sqlstate} " + re.sub(r"\d+", "N", str(error).splitlines()[0])] += 1
    return outcomes


def list_exited_ids(cluster):
    return [process["id"] for process in cluster.list_processes() if not is_running(process)]


with start_cluster(2, 32, 1, "--max-heap", 512) as cluster, cluster.open_connection() as admin:
    admin.execute(
        "CREATE TABLE lines (line_id bigint PRIMARY KEY, product_id int, amount int) DISTRIBUTED BY (line_id);"
        "CREATE TABLE documents (id int PRIMARY KEY, body text) DISTRIBUTED BY (id);"
        "CREATE TABLE readings (amount int)"
    )
    admin.execute(
        "INSERT INTO lines SELECT i, i % 30011, 100 + i * 7919 % 99991 FROM"
        " (SELECT a * 1000::bigint + b AS i FROM generate_series(1, 1000) a, generate_series(0, 999) b) s"
    )
    admin.execute(
        f"INSERT INTO documents SELECT i, left(repeat(md5(i::text), 48), {15 if IS_CONTROL else 1500})"
        " FROM generate_series(1, 6600) i"
    )
    admin.execute(
        "CREATE ROLE maria PASSWORD 'secret'; CREATE ROLE finance PASSWORD 'secret';"
        "CREATE ROLE feed PASSWORD 'secret' ACCESS loader; CREATE SCHEMA sandbox AUTHORIZATION maria"
    )
    analysts = [cluster.open_connection(user="maria", password="secret") for _ in range(SESSION_COUNT)]
    workloads = [
        (cluster.open_connection(user=role_name, password="secret", options="-c cohash.deadline=20s"), sql)
        for role_name, sql in [("finance", REPORT), ("finance", REPORT), ("feed", INSERT), ("feed", INSERT)]
    ]
    stop_event, end_time = threading.Event(), time.monotonic() + LOAD_SECONDS
    with concurrent.futures.ThreadPoolExecutor(len(workloads)) as executor:
        pending_outcomes = [executor.submit(repeat_statement, *workload, stop_event) for workload in workloads]
        for session_index, analyst in enumerate(analysts):
            if not list_exited_ids(cluster):
                analyst.pgconn.send_query(SLOW_WRITE.format(session_index).encode())
                time.sleep(0.5)
        while time.monotonic() < end_time and not list_exited_ids(cluster):
            time.sleep(0.5)
        stop_event.set()
        for analyst in analysts:
            analyst.close()
        for connection, _ in workloads:
            with contextlib.suppress(psycopg.Error):
                connection.cancel()
    outcomes = sum((pending.result() for pending in pending_outcomes), collections.Counter())
    exited_ids = list_exited_ids(cluster)
    for log_path in (cluster.directory / "logs").glob("*.log"):
        for line in log_path.read_text().splitlines():
            if line.startswith("Terminating"):
                print(f"{log_path.stem}: {line}")
memory_failure_count = sum(count for outcome, count in outcomes.items() if outcome.startswith("54000"))
report_result(
    not exited_ids and memory_failure_count == 0,
    f"expected no exit and no 54000 for other roles; exited: {exited_ids}; their outcomes: {dict(outcomes)}",
)
