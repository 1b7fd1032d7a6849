"""A recursive query sorts its first rows by their values, whatever their ORDER BY says. Release 0.4.0 keeps the order.

Promise (docs/sql.md): the order of a sorted subquery reaches the client, LIMIT, array_agg, string_agg and windows.

Trigger: the non-recursive term reads a table in descending order. `--control` reads it in ascending order.

Expected: LIMIT returns the first row of that order, as in PostgreSQL.
"""
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE products (id int PRIMARY KEY, revenue int); INSERT INTO products VALUES (1, 10), (2, 20), (3, 30)")
    observed = connection.execute(f"""
        WITH RECURSIVE forecast (id, revenue, year) AS (
          (SELECT id, revenue, 0 FROM products ORDER BY revenue {"ASC" if IS_CONTROL else "DESC"})
          UNION ALL
          SELECT id, revenue * 2, year + 1 FROM forecast WHERE year < 2)
        SELECT id FROM forecast LIMIT 1""").fetchone()[0]
expected = 1 if IS_CONTROL else 3
report_result(observed == expected, f"expected product {expected}; observed {observed}")
