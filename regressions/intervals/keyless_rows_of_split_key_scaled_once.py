"""INT-12 (docs/internals/estimation.md, "Joins with a broadcast"): the mean of a shown estimate is not off by
over 10% and four standard errors.

Trigger: a self-join of a colocated table without a primary key, in which split accounts have most rows. Those
rows are hashed on all their values, so they are missing independently. Their family hash is that of the
account, so a pair is scaled only once.

With --control the table has a primary key.
"""

import random
import statistics

from harness import IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster
from interval_checks import SEED, fetch_exact, fetch_samples, open_session

DRAW_COUNT = 20
SAMPLE_PERCENT = 40
SQL = "SELECT count(*) AS value FROM events a JOIN events b ON a.session_id = b.session_id AND a.event_id < b.event_id"

generator = random.Random(SEED)
account_ids = [generator.randrange(3 if generator.random() < 0.7 else 3000) for _ in range(8000)]

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute(f"""
        CREATE TABLE accounts (account_id bigint PRIMARY KEY) DISTRIBUTED BY (account_id);
        CREATE TABLE events (event_id bigint {"PRIMARY KEY" if IS_CONTROL else ""}, account_id bigint, session_id integer)
          COLOCATE WITH accounts (account_id)""")
    copy_rows(connection, "accounts", ((index,) for index in range(3000)))
    copy_rows(connection, "events", ((10000 + index, account_ids[index // 3], index // 3) for index in range(24000)))
    if not connection.execute("SELECT * FROM cohash.split_keys").fetchall():
        report_inconclusive("no key was split")
    expected = fetch_exact(connection, SQL)[0]["value"]
    rows = [rows[0] for rows in fetch_samples(connection, SQL, SAMPLE_PERCENT, DRAW_COUNT)]

ratios = [row["value"] / expected for row in rows if row["value"] is not None]
if len(ratios) < 5:
    report_result(True, f"{len(ratios)} of {DRAW_COUNT} answers show a value")
mean_ratio = statistics.mean(ratios)
standard_error = statistics.stdev(ratios) / len(ratios) ** 0.5
report_result(
    abs(mean_ratio - 1) <= max(0.1, 4 * standard_error),
    f"expected: shown values that average {expected}, or only bounds\n"
    f"observed: {len(ratios)} samples of {SAMPLE_PERCENT}% average {mean_ratio:.2f} times that (standard error"
    f" {standard_error:.3f}); for example {rows[0]['value']} [{rows[0]['value_low']}, {rows[0]['value_high']}]"
    f" {rows[0]['_status']}",
)
