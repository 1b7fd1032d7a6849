"""A column that CREATE TABLE AS makes from CASE, unnest or a UNION with NULL rounds later rows.

Promise (SQL-1, docs/sql.md): a computed number makes a `numeric` column that keeps any scale.

Trigger: the column combines a numeric(8,2) with NULL, or unnests an array of it. The control uses abs().

Expected, as in PostgreSQL 15: an inserted 1.23456 is stored unchanged. With the bug, it becomes 1.23.
"""

from harness import IS_CONTROL, report_result, start_cluster

PRICE = "abs(price)" if IS_CONTROL else "price"
QUERIES = {
    "from_case": f"SELECT CASE WHEN id > 0 THEN {PRICE} END FROM prices",
    "from_union": f"SELECT {PRICE} FROM prices UNION ALL SELECT NULL",
    "from_unnest": f"SELECT unnest(ARRAY[{PRICE}]) FROM prices",
}

with start_cluster(2, 4) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE prices (id integer PRIMARY KEY, price numeric(8,2))")
    connection.execute("INSERT INTO prices VALUES (1, 9.5)")
    stored_values = {}
    for table, query in QUERIES.items():
        connection.execute(f"CREATE TABLE {table} (price) AS {query}")
        connection.execute(f"INSERT INTO {table} VALUES (1.23456)")
        stored_values[table] = str(connection.execute(f"SELECT price FROM {table} WHERE price < 2").fetchone()[0])
report_result(set(stored_values.values()) == {"1.23456"}, f"expected 1.23456 in each table, got {stored_values}")
