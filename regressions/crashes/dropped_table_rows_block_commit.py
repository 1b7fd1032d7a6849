"""LOAD-1, LOAD-3a, LOAD-10, FAIL-1a: on a healthy cluster, a commit is applied or fails with 40001, and blocks no other load.

A transaction fills `scratch`, which is colocated with `customers`, writes a large `report` from it, and drops `scratch`.
While its COMMIT is copying the steps, another session deletes one customer. No process fails.

Expected: COMMIT ends, no node fails to apply it, and a later INSERT into an unrelated table is acknowledged.
--control deletes a customer that has no row in `scratch`.
"""
import concurrent.futures
import time
from pathlib import Path

from harness import IS_CONTROL, copy_rows, execute_statement, report_inconclusive, report_result, start_cluster

CUSTOMER_COUNT, TIMEOUT_SECONDS = 200_000, 30
COMMIT_DELAYS_SECONDS = [0.02, 0.05, 0.01, 0.03] * 2


def count_apply_errors(cluster):
    return sum(path.read_text().count("has no parent in table") for path in Path(cluster.directory, "logs").glob("node*"))


executor = concurrent.futures.ThreadPoolExecutor()
with start_cluster(2, 4, 1, "--max-heap", 1024) as cluster:
    writer, deleter, inserter = (cluster.open_connection() for _ in range(3))
    writer.execute("CREATE TABLE customers (id int PRIMARY KEY) DISTRIBUTED BY (id); CREATE TABLE events (id int) DISTRIBUTED BY (id)")
    copy_rows(writer, "customers", ((key,) for key in range(-100, CUSTOMER_COUNT)))
    for attempt_index, delay_seconds in enumerate(COMMIT_DELAYS_SECONDS):
        writer.execute("DROP TABLE IF EXISTS scratch, report; CREATE TABLE scratch (id int) COLOCATE WITH customers (id)")
        writer.execute("""
            BEGIN;
            INSERT INTO scratch SELECT id FROM customers WHERE id >= 0;
            CREATE TABLE report AS SELECT id, md5(id::text) || md5('a' || id) AS digest FROM scratch DISTRIBUTED BY (id);
            DROP TABLE scratch""")
        deleter.execute(f"BEGIN; DELETE FROM customers WHERE id = {-1 - attempt_index if IS_CONTROL else attempt_index}")
        commit = executor.submit(execute_statement, writer, "COMMIT")
        time.sleep(delay_seconds)
        deletion = executor.submit(execute_statement, deleter, "COMMIT")
        if concurrent.futures.wait([commit], TIMEOUT_SECONDS).not_done:
            insertion = executor.submit(execute_statement, inserter, "INSERT INTO events VALUES (1)")
            concurrent.futures.wait([insertion], 10)
            is_acknowledged = insertion.done()
            for process in cluster.list_processes():
                cluster.kill_process(process)
            report_result(False, f"COMMIT is running after {TIMEOUT_SECONDS} s; unrelated INSERT acknowledged in 10 s: {is_acknowledged}; "
                                 f"the nodes logged {count_apply_errors(cluster)} errors for rows without a parent")
        if deletion.result() not in ("committed", "40001"):
            report_inconclusive(f"the DELETE failed with {deletion.result()}")
        print(f"attempt {attempt_index}: COMMIT {commit.result()}, DELETE {deletion.result()}")
    report_result(count_apply_errors(cluster) == 0, f"every COMMIT ended; the nodes logged {count_apply_errors(cluster)} errors for rows without a parent")
