"""docs/security.md, "Limits of a role": one role cannot crash a coordinator. docs/guarantees.md: an
oversized query fails with 54000 or is sampled, and ends no process.

One role with only read access opens a cursor over a table of 100,000 texts of 1.5 kB in 40 sessions, with
a deadline of a minute. The coordinator has the smallest default heap, 1 GiB. Expected: each statement
succeeds or fails with an error, and every process keeps running. The bug: a gather that fails for memory
releases its reservation but not its rows, which stay on the heap while the query runs again with
exchanges. The coordinator exits with an OutOfMemoryError. --control runs the statements two at a time.
"""

import collections
import concurrent.futures
import time

import psycopg
from harness import IS_CONTROL, is_running, report_result, start_cluster

SESSION_COUNT = 40
BURST_COUNT = 1 if IS_CONTROL else 3
# The cursor keeps the client's own speed out of the result.
STATEMENT = "BEGIN; DECLARE bodies CURSOR FOR SELECT * FROM documents; FETCH 10 FROM bodies; COMMIT"


def run_statement(connection):
    try:
        connection.execute(STATEMENT)
        return "answered"
    except psycopg.Error as error:
        return error.sqlstate or "connection lost"
    finally:
        connection.close()


with start_cluster(4, 64, 1, "--max-heap", 1024) as cluster:
    with cluster.open_connection() as admin:
        admin.execute("CREATE TABLE ids (id int PRIMARY KEY) DISTRIBUTED BY (id)")
        admin.execute("INSERT INTO ids SELECT i FROM generate_series(1, 100000) i")
        admin.execute("CREATE TABLE documents AS SELECT id, repeat(md5(id::text), 48) AS body FROM ids")
        admin.execute("CREATE ROLE maria PASSWORD 'secret' IN ROLE analysts")
    outcomes = collections.Counter()
    exited_ids = []
    for _ in range(BURST_COUNT):
        connections = [
            cluster.open_connection(user="maria", password="secret", options="-c cohash.deadline=60s")
            for _ in range(SESSION_COUNT)
        ]
        with concurrent.futures.ThreadPoolExecutor(2 if IS_CONTROL else SESSION_COUNT) as executor:
            outcomes.update(executor.map(run_statement, connections))
        time.sleep(2)
        exited_ids = [process["id"] for process in cluster.list_processes() if not is_running(process)]
        if exited_ids or outcomes["connection lost"]:
            break
    for log_path in (cluster.directory / "logs").glob("*.log"):
        for line in log_path.read_text().splitlines():
            if line.startswith("Terminating"):
                print(f"{log_path.stem}: {line}")
report_result(not exited_ids, f"expected no process to exit; exited: {exited_ids}; outcomes: {dict(outcomes)}")
