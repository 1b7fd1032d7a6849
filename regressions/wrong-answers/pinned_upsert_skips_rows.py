"""Under a pinned load version, a conditional upsert compares with outdated rows and silently stores nothing.

Promise (ANS-10a): cohash.load_version pins queries, the query of INSERT ... SELECT and exports. A change of
a table that was written since fails with 22023, as UPDATE, DELETE and MERGE do.

Trigger: the session pins a version in which both products cost 10. Since then, product 1 was set to 1 and
product 2 was deleted. The session upserts the price 5 for both, WHERE excluded.price > prices.price.
`--control` pins no version.

Expected: both products cost 5, or the statement fails with 22023 or 40001.
"""
from harness import IS_CONTROL, execute_statement, report_result, start_cluster

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE prices (product_id integer PRIMARY KEY, price integer)")
    connection.execute("INSERT INTO prices VALUES (1, 10), (2, 10)")
    load_version = connection.execute("SELECT cohash_load_version(), count(*) FROM prices").fetchone()[0]
    connection.execute("UPDATE prices SET price = 1 WHERE product_id = 1")
    connection.execute("DELETE FROM prices WHERE product_id = 2")
    if not IS_CONTROL:
        connection.execute(f"SET cohash.load_version = {load_version}")
    outcome = execute_statement(connection, """
        INSERT INTO prices VALUES (1, 5), (2, 5)
        ON CONFLICT (product_id) DO UPDATE SET price = excluded.price WHERE excluded.price > prices.price""")
    connection.execute("RESET cohash.load_version")
    rows = connection.execute("SELECT * FROM prices ORDER BY 1").fetchall()
report_result(rows == [(1, 5), (2, 5)] or (outcome in ("22023", "40001") and rows == [(1, 1)]),
              f"expected [(1, 5), (2, 5)] or an error; observed {outcome} and {rows}")
