"""A cancel request is ignored, and the remaining statements of the message run and commit.

Promise (API-1, SQL-1): a cancel request works as in PostgreSQL, where it stays pending until the
server has finished the message, and so stops a script at its next statement.

Trigger: one message, as `psql -c` or a driver's `execute` sends a script, has 150 short transactions.
The client cancels it once another session sees its first rows. The control cancels one long statement.

Expected: 57014 in each of 8 attempts.
"""

import concurrent.futures
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

ATTEMPT_COUNT = 8
TRANSACTION_COUNT = 150
LONG_QUERY = "SELECT max(md5((a * b)::text)) FROM generate_series(1, 20000) a, generate_series(1, 20000) b"


def count_rows(connection, attempt):
    return connection.execute(f"SELECT count(*) FROM events WHERE attempt = {attempt}").fetchone()[0]


with start_cluster(2, 4) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
    options = "-c cohash.answer_mode=exact -c cohash.deadline=60s"
    writer = cluster.open_connection(options=options)
    observer = cluster.open_connection(options=options)
    writer.execute("CREATE TABLE events (attempt integer)")
    late_row_counts = []
    for attempt in range(ATTEMPT_COUNT):
        transaction = f"BEGIN; INSERT INTO events VALUES ({attempt}); COMMIT;"
        execution = executor.submit(
            writer.execute, transaction * 3 + LONG_QUERY if IS_CONTROL else transaction * TRANSACTION_COUNT
        )
        while count_rows(observer, attempt) < 3 and not execution.done():
            time.sleep(0.01)
        time.sleep(0.3 if IS_CONTROL else 0.003 * attempt)
        writer.cancel()
        time.sleep(0.05)
        row_count_at_cancel = count_rows(observer, attempt)
        try:
            execution.result()
        except psycopg.errors.QueryCanceled:
            writer.execute("ROLLBACK")
            continue
        if row_count_at_cancel > TRANSACTION_COUNT - 10:
            report_inconclusive("the script ended before the cancel request")
        late_row_counts.append(count_rows(observer, attempt) - row_count_at_cancel)
report_result(
    not late_row_counts,
    f"{len(late_row_counts)} of {ATTEMPT_COUNT} cancel requests were ignored; "
    f"transactions committed after them: {late_row_counts}",
)
