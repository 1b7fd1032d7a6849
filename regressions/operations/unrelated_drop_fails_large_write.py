"""docs/internals/transactions.md, "Causes of 40001", lists every cause of that error. The DROP of a table that a
transaction neither reads nor writes, and that has no foreign key to its tables, is not among them.

Trigger: one session runs a large UPDATE of accounts repeatedly, while another one drops unrelated tables that have rows.

Expected: every UPDATE commits.
--control truncates the unrelated tables instead of dropping them.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result, start_cluster

REPORT_COUNT = 200
REMOVAL_INTERVAL_SECONDS = 0.15


def remove_reports():
    with cluster.open_connection() as remover:
        for report_index in range(REPORT_COUNT):
            remover.execute(f"{'TRUNCATE' if IS_CONTROL else 'DROP'} TABLE report_{report_index}")
            time.sleep(REMOVAL_INTERVAL_SECONDS)


with start_cluster(2, 4) as cluster, cluster.open_connection() as connection, ThreadPoolExecutor() as executor:
    connection.execute(
        "CREATE TABLE accounts (account_id bigint PRIMARY KEY, balance bigint) DISTRIBUTED BY (account_id)"
    )
    connection.execute(
        "INSERT INTO accounts SELECT a * 1000 + b, 0 FROM generate_series(0, 499) a, generate_series(0, 999) b"
    )
    connection.execute(
        ";".join(
            f"CREATE TABLE report_{report_index} AS SELECT g FROM generate_series(1, 100) g DISTRIBUTED BY (g)"
            for report_index in range(REPORT_COUNT)
        )
    )
    removal = executor.submit(remove_reports)
    outcome_counts = collections.Counter()
    while not removal.done():
        outcome_counts[execute_statement(connection, "UPDATE accounts SET balance = balance + 1")] += 1
    if removal.exception():
        report_inconclusive(f"the removal of an unrelated table failed: {removal.exception()}")
    report_result(
        set(outcome_counts) == {"committed"}, f"expected every UPDATE to commit; observed {dict(outcome_counts)}"
    )
