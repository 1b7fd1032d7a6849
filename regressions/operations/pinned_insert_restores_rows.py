"""An INSERT ... SELECT that reads a pinned version checks its keys against the latest version.

Expected: it restores 120,000 deleted rows. With --control, they are too few to be written on the nodes.
"""
from harness import IS_CONTROL, copy_rows, execute_statement, report_result, start_cluster

ROW_COUNT = 1_000 if IS_CONTROL else 120_000

with start_cluster() as cluster:
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE items (item_id bigint PRIMARY KEY)")
    copy_rows(connection, "items", ((index,) for index in range(ROW_COUNT)))
    version = connection.execute("SELECT load_version FROM cohash.cluster").fetchone()[0]
    connection.execute("DELETE FROM items")
    connection.execute(f"SET cohash.load_version = {version}")
    connection.execute("BEGIN; INSERT INTO items SELECT * FROM items")
    if execute_statement(connection, "SELECT count(*) FROM items") == "23505":
        report_result(False, "a query after the INSERT reported a duplicate key; expected rows or 0A000")
    connection.execute("ROLLBACK")
    outcome = execute_statement(connection, "INSERT INTO items SELECT * FROM items")
    connection.execute("RESET cohash.load_version; SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    row_count = connection.execute("SELECT count(*) FROM items").fetchone()[0]
    report_result(outcome == "committed" and row_count == ROW_COUNT, f"outcome: {outcome}; items has {row_count} rows")
