"""A list that is rebuilt from `unnest` comes out sorted if the statement has a second such aggregate.

Promise (SQL-1): results are PostgreSQL's. Release bb043029 also kept the order of the elements.

Trigger: a WITH query that applies `string_agg` to the words of each row is read twice. The control
reads it once.

Expected: the words of each row keep their order.
"""
from harness import IS_CONTROL, report_result, start_cluster

WITH_CLAUSE = """WITH words AS (SELECT id, string_agg(upper(word), ' ') AS name
  FROM products, unnest(string_to_array(name, ' ')) word GROUP BY id) """
SINGLE_USE = "SELECT name FROM words ORDER BY id"
DOUBLE_USE = "SELECT a.name FROM words a JOIN words b ON a.name = b.name ORDER BY a.id"
EXPECTED = ["WHOLE MILK 1L", "SALTED BUTTER 250G"]

with start_cluster() as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute("CREATE TABLE products (id integer PRIMARY KEY, name text)")
    connection.execute("INSERT INTO products VALUES (1, 'whole milk 1l'), (2, 'salted butter 250g')")
    names = [row[0] for row in connection.execute(WITH_CLAUSE + (SINGLE_USE if IS_CONTROL else DOUBLE_USE))]
report_result(names == EXPECTED, f"names {names}, expected {EXPECTED}")
