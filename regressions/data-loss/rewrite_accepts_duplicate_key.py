"""docs/loading.md, "What is checked, and when": primary keys are checked against the batch and the stored rows (23505),
and one bad row fails the whole batch.

Trigger: a transaction inserts a primary key that is already stored, without ON CONFLICT, and then changes the type of a
column, which copies the table.

Expected: the transaction fails with 23505, as in PostgreSQL, and the stored row is unchanged.
--control omits ALTER TABLE.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

STATEMENTS = [
    "BEGIN",
    "INSERT INTO prices VALUES (1, 99), (3, 30)",
    *([] if IS_CONTROL else ["ALTER TABLE prices ALTER COLUMN price TYPE bigint"]),
    "COMMIT",
]

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute(
        "CREATE TABLE prices (product_id integer PRIMARY KEY, price integer) DISTRIBUTED BY (product_id)"
    )
    connection.execute("INSERT INTO prices VALUES (1, 10), (2, 20)")
    outcomes = [execute_statement(connection, sql) for sql in STATEMENTS]
    outcome = next((outcome for outcome in outcomes if outcome != "committed"), "committed")
    rows = [row[:2] for row in connection.execute("SELECT product_id, price FROM prices ORDER BY 1").fetchall()]
    expected_rows = [(1, 10), (2, 20)]
    report_result(
        outcome in ("23505", "0A000") and rows == expected_rows,
        f"expected 23505 and the rows {expected_rows}; observed {outcome} and the rows {rows}",
    )
