"""FAIL-7, LOAD-5: without a quorum, writes fail with 57P03 or 08007.

Two of three coordinators are paused, and the third receives an INSERT.

Expected: 57P03 or 08007, which tell a client to use another coordinator. With the bug: 40001, which
tells it to repeat the transaction. --control pauses no coordinator, and the INSERT commits.
"""
import psycopg
from harness import IS_CONTROL, pause_processes, report_result, start_cluster

with start_cluster(2, 16, 3) as cluster:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY) DISTRIBUTED BY (sale_id)")
    with pause_processes([] if IS_CONTROL else cluster.list_processes("coordinator")[1:]):
        try:
            connection.execute("INSERT INTO sales VALUES (1)")
            outcome, message = "committed", ""
        except psycopg.Error as error:
            outcome, message = error.sqlstate, error.diag.message_primary
    report_result(outcome in (("committed",) if IS_CONTROL else ("57P03", "08007")), f"the INSERT: {outcome} {message}")
