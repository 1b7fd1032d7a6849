"""A `numeric` column that CREATE TABLE AS derives from a window function rounds later rows.

Promise (SQL-1; docs/sql.md): a computed number "makes a `numeric` column that keeps any scale", as in
PostgreSQL.

Trigger: `lag` and `first_value` of a `numeric(8,2)` column. The control uses `min` and `max`.

Expected: 1.555 in both columns of the inserted row.
"""

from harness import IS_CONTROL, report_result, start_cluster

FUNCTIONS = ["min", "max"] if IS_CONTROL else ["lag", "first_value"]

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE prices (id integer PRIMARY KEY, price numeric(8,2))")
    connection.execute("INSERT INTO prices VALUES (1, 1.50)")
    items = ", ".join(f"{function}(price) OVER (ORDER BY id)" for function in FUNCTIONS)
    connection.execute(f"CREATE TABLE changes AS SELECT id, {items} FROM prices")
    connection.execute("INSERT INTO changes VALUES (2, 1.555, 1.555)")
    values = [str(value) for value in connection.execute("SELECT * FROM changes WHERE id = 2").fetchone()[1:]]
report_result(values == ["1.555", "1.555"], f"stored {values}, expected 1.555 twice")
