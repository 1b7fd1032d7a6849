"""Overlapping transactions commit a catalog that some serial order gives, or one of them fails with 40001.

Trigger: transaction A runs SET NOT NULL, DROP NOT NULL or SET SCHEMA while that has no effect yet, and sets a comment.
Transaction B reverses that property, sets the same comment, and commits first.

Expected: A fails with 40001, or both of its statements apply. With the bug, the catalog has A's comment and B's property.
--control begins A after B has committed.
"""

from harness import IS_CONTROL, execute_statement, report_result, start_cluster

IS_REQUIRED_SQL = "SELECT attnotnull FROM pg_attribute WHERE attrelid = 'sales'::regclass AND attname = '{}'"
# The actions of A and of B, a query, and its value after A.
CASES = [
    ("ALTER amount SET NOT NULL", "ALTER amount DROP NOT NULL", IS_REQUIRED_SQL.format("amount"), True),
    ("ALTER note DROP NOT NULL", "ALTER note SET NOT NULL", IS_REQUIRED_SQL.format("note"), False),
    ("SET SCHEMA public", "SET SCHEMA archive", "SELECT to_regclass('public.sales') IS NOT NULL", True),
]

omitted_actions = []
with start_cluster(2, 4) as cluster, cluster.open_connection() as first, cluster.open_connection() as second:
    first.execute("CREATE SCHEMA archive")
    for connection in (first, second):
        connection.execute("SET search_path = public, archive; SET cohash.deadline = '30s'")
    for first_action, second_action, query, expected in CASES:
        first.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer NOT NULL, note text)")
        first_sql = f"BEGIN; ALTER TABLE sales {first_action}; COMMENT ON SCHEMA archive IS 'A'"
        if not IS_CONTROL:
            first.execute(first_sql)
        second.execute(f"BEGIN; ALTER TABLE sales {second_action}; COMMENT ON SCHEMA archive IS 'B'; COMMIT")
        if IS_CONTROL:
            first.execute(first_sql)
        outcome = execute_statement(first, "COMMIT")
        (comment,) = first.execute("SELECT obj_description('archive'::regnamespace, 'pg_namespace')").fetchone()
        has_property = first.execute(query).fetchone()[0] == expected
        if outcome not in ("committed", "40001") or has_property != (comment == "A"):
            omitted_actions.append(f"{first_action} ({outcome}, comment {comment})")
        first.execute("DROP TABLE sales")
report_result(not omitted_actions, f"omitted actions: {omitted_actions}")
