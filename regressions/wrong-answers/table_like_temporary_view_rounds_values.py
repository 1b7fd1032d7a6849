"""CREATE TABLE (LIKE temporary_view) gives a computed numeric a fixed scale, and rounds the values that it stores.

Promise (docs/sql.md): types follow PostgreSQL 15, and a computed number makes a `numeric` column that keeps any scale.

Trigger: a table is created LIKE a temporary view that selects quantity::numeric. `--control` uses a permanent view.

Expected: the inserted value 1.4 is stored unchanged.
"""
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE sales (quantity integer)")
    connection.execute(f"CREATE {'' if IS_CONTROL else 'TEMP'} VIEW template AS SELECT quantity::numeric FROM sales")
    connection.execute("CREATE TABLE forecasts (LIKE template)")
    connection.execute("INSERT INTO forecasts VALUES (1.4)")
    stored_value = connection.execute("SELECT quantity::text FROM forecasts").fetchone()[0]
report_result(stored_value == "1.4", f"expected 1.4; observed {stored_value}")
