"""LOAD-2a: while the nodes apply a large batch, queries read the previous version (docs/loading.md).

One statement updates all 8 million rows of a table. Meanwhile another session repeats a query of an unrelated table of
1,000 rows, with the default deadline. No process or link has a fault.

Expected: every query has an exact answer.
With the bug, the size of a batch is its net row count, which is 0 for an UPDATE. The version is visible before any
replica has applied it, and the queries fail with 53000 or are approximate.
Control: the statement inserts the same 8 million rows into another table, instead of replacing the stored ones.
"""

import threading
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

COLUMNS = "id bigint PRIMARY KEY, day date, amount numeric(12, 2), note text, code text, address text"
QUERY = "SELECT sum(id) FROM regions WHERE id % 7 = 1"
EXPECTED_SUM = sum(value for value in range(1, 1001) if value % 7 == 1)
WRITE = (
    "INSERT INTO archive SELECT id, day, amount + 1, note, code, address FROM sales"
    if IS_CONTROL
    else "UPDATE sales SET amount = amount + 1"
)


def run_query(connection):
    """Returns None for the exact answer, and otherwise a description of the outcome."""
    notices = []
    handler = lambda notice: notices.append(notice.message_primary)  # noqa: E731
    connection.add_notice_handler(handler)
    try:
        row = connection.execute(QUERY).fetchone()
        is_exact = row[0] == EXPECTED_SUM and not any("approximate" in notice for notice in notices)
        return None if is_exact and "approximate" not in row else f"approximate answer {row}"
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error.diag.message_primary}"
    finally:
        connection.remove_notice_handler(handler)


def commit_transaction(connection, errors):
    try:
        connection.execute("COMMIT")
    except psycopg.Error as error:
        errors.append(error)


with start_cluster(2, 16, 1, "--max-heap", 1024) as cluster:
    writer, reader = cluster.open_connection(), cluster.open_connection()
    try:
        writer.execute("CREATE TABLE regions (id int PRIMARY KEY) DISTRIBUTED BY (id)")
        writer.execute("INSERT INTO regions SELECT generate_series(1, 1000)")
        for name in ("sales", "archive"):
            writer.execute(f"CREATE TABLE {name} ({COLUMNS}) DISTRIBUTED BY (id)")
        writer.execute(
            "INSERT INTO sales SELECT r.id * 10000 + g, date '2026-01-01' + g % 365, g % 1000,"
            " 'note ' || (r.id * 10000 + g), 'c' || g * r.id, g || ' High Street, district ' || r.id"
            " FROM regions r, generate_series(1, 8000) g"
        )
        time.sleep(5)
        if any([run_query(reader) for _ in range(30)][10:]):
            report_inconclusive("the query has no exact answer before the write")
        writer.execute("BEGIN")
        writer.execute(WRITE)
    except psycopg.Error as error:
        report_inconclusive(f"the set-up failed: {error}")

    commit_errors, failures, query_count, end_time = [], [], 0, None
    commit_thread = threading.Thread(target=commit_transaction, args=(writer, commit_errors))
    commit_thread.start()
    while end_time is None or time.monotonic() < end_time:
        phase = "during COMMIT" if commit_thread.is_alive() else "after COMMIT"
        outcome = run_query(reader)
        query_count += 1
        if outcome:
            failures.append(f"{phase}: {outcome}")
        if end_time is None and not commit_thread.is_alive():
            end_time = time.monotonic() + 6
        time.sleep(0.1)
    if commit_errors:
        report_inconclusive(f"the write failed: {commit_errors[0]}")
    report_result(
        not failures, f"expected {query_count} exact answers; observed {len(failures)} others: {failures[:4]}"
    )
