"""Eight open transactions use up the cluster's 1,024 open batches, so that the load of another client fails with 54000.

Promise: the writes of one transaction are one batch (docs/loading.md), and 1,024 batches can be loaded at once
(docs/operations.md, "Metadata limits"). No limit on the statements of a transaction is documented.
Trigger: each of eight sessions sends 128 single-row UPDATEs of a table without a primary key in one transaction, as
executemany does. A ninth session inserts one row into another table before they commit.
With --control, the updated tables have a primary key.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

SESSION_COUNT, STATEMENT_COUNT = 8, 128


def execute_statements(connection, statements):
    try:
        for sql in statements:
            connection.execute(sql)
        return "ok"
    except psycopg.Error as error:
        return f"{error.sqlstate} ({error.diag.message_primary})"


with (
    start_cluster(2, 4, 1, "--max-heap", 1024) as cluster,
    cluster.open_connection() as loader,
    ThreadPoolExecutor(SESSION_COUNT) as executor,
):
    loader.execute("CREATE TABLE events (id int PRIMARY KEY) DISTRIBUTED BY (id)")
    for index in range(SESSION_COUNT):
        loader.execute(
            f"CREATE TABLE prices_{index} (id int {'PRIMARY KEY' if IS_CONTROL else ''}, amount int) DISTRIBUTED BY (id); "
            f"INSERT INTO prices_{index} SELECT g, 0 FROM generate_series(0, {STATEMENT_COUNT}) g"
        )
    sessions = [cluster.open_connection() for _ in range(SESSION_COUNT)]
    transactions = [
        ["BEGIN", *(f"UPDATE prices_{index} SET amount = 1 WHERE id = {key}" for key in range(STATEMENT_COUNT))]
        for index in range(SESSION_COUNT)
    ]
    update_outcomes = set(executor.map(execute_statements, sessions, transactions))
    insert_outcome = execute_statements(loader, ["INSERT INTO events VALUES (1)"])
    commit_outcomes = {execute_statements(session, ["COMMIT"]) for session in sessions}
    report_result(
        update_outcomes | commit_outcomes | {insert_outcome} == {"ok"},
        f"expected: all {SESSION_COUNT + 1} batches commit; observed: the UPDATEs {sorted(update_outcomes)}, "
        f"the other session's INSERT {insert_outcome}, the COMMITs {sorted(commit_outcomes)}",
    )
