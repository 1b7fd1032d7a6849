"""A floating-point sum in a recursion makes the coordinator gather the rows of every other such sum.

Promise (SQL-8, P3): recursive queries are answered. With 8 million rows this one took 0.2 s in
release bb043029, and now takes over 2 s.

Trigger: the recursion normalizes weights by a `double precision` sum over 10 replicated rows. The
control divides by a constant.

Expected: the plan has no `reproducible_sum` of `sales`, which has no partial results. The script
reads the plan, because the time depends on the machine's load.
"""
from harness import IS_CONTROL, report_result, start_cluster

QUERY = """WITH RECURSIVE tree (id, weight) AS (
    SELECT id, weight / {divisor} FROM categories WHERE id = 1
    UNION ALL SELECT c.id, tree.weight * c.weight FROM tree JOIN categories c ON c.parent = tree.id)
  SELECT id, sum(amount * weight) FROM tree JOIN sales ON category = id GROUP BY id"""

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=120s")
    connection.execute("CREATE TABLE categories (id int PRIMARY KEY, parent int, weight float8) DISTRIBUTED REPLICATED")
    connection.execute("INSERT INTO categories SELECT i, i / 2, 0.5 FROM generate_series(1, 10) i")
    connection.execute("CREATE TABLE sales (category integer, amount float8)")
    connection.execute("INSERT INTO sales SELECT i % 10 + 1, i / 7.0 FROM generate_series(1, 10000) i")
    divisor = "5" if IS_CONTROL else "(SELECT sum(weight) FROM categories)"
    plan = "\n".join(row[0] for row in connection.execute("EXPLAIN " + QUERY.format(divisor=divisor)))
print(plan)
gathers_rows = "reproducible_sum" in plan.lower()
report_result(not gathers_rows, f"the sum of sales needs every row: {gathers_rows}")
