"""docs/security.md, "Limits of a role": one role cannot lock the others out. P3: a query meets its deadline
whenever 1% of the partitions respond.

In 300 sessions, one role repeats a slow query that reads no partition, a cross join of two series, with default
settings. Another role looks up one key, one query at a time. The coordinator has cores of its own, so the nodes
are idle. Expected: at least 90% of the lookups are answered within the default deadline. The bug: such queries
pass neither admission nor the queue, and take no turns in their first 3 s, so their threads starve the
coordinator. --control makes the same 300 sessions repeat a slow cross join of a partitioned table.
"""

import collections
import contextlib
import os
import re
import selectors
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

SESSION_COUNT = 300
LOAD_SECONDS = 30
MAX_RESPONSE_SECONDS = 3.25
SLOW_QUERY = (
    b"SELECT count(*) FROM counters a, factors b WHERE (a.id + b.id) % 1000 = 7"
    if IS_CONTROL
    else b"SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE (a + b) % 1000 = 7"
)
LOOKUP = b"SELECT total FROM counters WHERE id = 5"


def set_cores(pid, cores):
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)


def read_outcome(connection):
    """Returns None until the response is complete."""
    connection.consume_input()
    if connection.is_busy():
        return None
    error = None
    while (result := connection.get_result()) is not None:
        error = error or result.error_field(psycopg.pq.DiagnosticField.MESSAGE_PRIMARY)
    return re.sub(r"\d\d+", "N", error.decode()) if error else "answered"


def run_load(slow_connections, lookup_connection):
    """Drives all sessions from one thread. Returns the outcome and the seconds of each lookup."""
    selector, lookups, start_times = selectors.DefaultSelector(), [], {}
    end_time = time.monotonic() + LOAD_SECONDS

    def send_query(connection):
        start_times[connection.socket] = time.monotonic()
        connection.send_query(LOOKUP if connection is lookup_connection else SLOW_QUERY)

    for connection in slow_connections:
        selector.register(connection.socket, selectors.EVENT_READ, connection)
        send_query(connection)
    selector.register(lookup_connection.socket, selectors.EVENT_READ, lookup_connection)
    next_lookup_time = time.monotonic() + 1
    while time.monotonic() < end_time:
        if next_lookup_time and time.monotonic() > next_lookup_time:
            next_lookup_time = None
            send_query(lookup_connection)
        for key, _ in selector.select(0.05):
            if (outcome := read_outcome(key.data)) is None:
                continue
            if key.data is lookup_connection:
                lookups.append((outcome, round(time.monotonic() - start_times[key.fd], 2)))
                next_lookup_time = max(time.monotonic(), start_times[key.fd] + 1)
            else:
                send_query(key.data)
    return lookups


cores = sorted(os.sched_getaffinity(0))
if len(cores) < 3:
    report_inconclusive(f"the script needs 3 cores, and has {len(cores)}")
coordinator_cores, other_cores = cores[len(cores) // 3 :], cores[: len(cores) // 3]
with start_cluster(2, 16, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as admin:
    admin.execute(
        "CREATE TABLE counters (id int PRIMARY KEY, total int) DISTRIBUTED BY (id);"
        "CREATE TABLE factors (id int PRIMARY KEY) DISTRIBUTED REPLICATED"
    )
    admin.execute("INSERT INTO counters SELECT i, 0 FROM generate_series(1, 100000) i")
    admin.execute("INSERT INTO factors SELECT i FROM generate_series(1, 100000) i")
    admin.execute("CREATE ROLE maria PASSWORD 'secret' IN ROLE analysts; CREATE ROLE dashboard PASSWORD 'secret'")
    dashboard = cluster.open_connection(user="dashboard", password="secret")
    for _ in range(200):
        with contextlib.suppress(psycopg.Error):
            dashboard.execute(LOOKUP, prepare=False)
    analysts = [cluster.open_connection(user="maria", password="secret") for _ in range(SESSION_COUNT)]
    for process in cluster.list_processes():
        set_cores(process["pid"], coordinator_cores if process["role"] == "coordinator" else other_cores)
    os.sched_setaffinity(0, other_cores)
    start_cpu_seconds = time.process_time()
    try:
        lookups = run_load([analyst.pgconn for analyst in analysts], dashboard.pgconn)
    except psycopg.Error as error:
        report_result(False, f"expected every session to stay open; observed: {error}")
    print(f"the client used {time.process_time() - start_cpu_seconds:.1f} s of CPU in {LOAD_SECONDS} s")
    for connection in [*analysts, dashboard]:
        connection.close()
failure_count = sum(outcome != "answered" or seconds > MAX_RESPONSE_SECONDS for outcome, seconds in lookups)
print(dict(collections.Counter(outcome for outcome, _ in lookups)), "seconds:", [seconds for _, seconds in lookups])
report_result(
    bool(lookups) and failure_count <= len(lookups) // 10,
    f"expected at most 10% of the lookups to fail; {failure_count} of {len(lookups)} had no answer within 3 s",
)
