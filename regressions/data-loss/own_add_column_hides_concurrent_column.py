"""LOAD-3, LOAD-5: an upsert does not erase a column that its SET clause does not name.

A transaction upserts `amount`, the only other column of `sales`. Another session adds the column `note` and fills it.
The transaction then adds a column of its own, and commits.

Expected: 40001, or the acknowledged `note`. With the bug, both commit and `note` is NULL, which no serial order gives.
--control omits the transaction's own ADD COLUMN.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster, cluster.open_connection() as first, cluster.open_connection() as second:
    second.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    second.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer); INSERT INTO sales VALUES (1, 10)")
    first.execute("BEGIN; INSERT INTO sales VALUES (1, 20) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount")
    second.execute("ALTER TABLE sales ADD COLUMN note text; UPDATE sales SET note = 'paid'")
    try:
        if not IS_CONTROL:
            first.execute("ALTER TABLE sales ADD COLUMN region text")
        first.execute("COMMIT")
        outcome = "committed"
    except psycopg.errors.SerializationFailure:
        outcome = "40001"
    (note,) = second.execute("SELECT note FROM sales").fetchone()
    report_result(note == "paid", f"the upsert: {outcome}; expected note 'paid', got {note!r}")
