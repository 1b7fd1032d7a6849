"""docs/sql.md: Cohash follows PostgreSQL 15 in its name resolution and implicit casts; each call of a function
from CREATE FUNCTION is replaced by its expression.

PostgreSQL calls the function whose parameter types match exactly, also if a built-in function of that name accepts
the arguments after a cast. Refusing the CREATE FUNCTION or the call, as Cohash does for the name `mod`, is also right.

Trigger: a function has the name of a built-in function, with other parameter types: `concat(text, text)`, which
returns NULL for a NULL argument, and `date_trunc(text, date)`, which returns a date.
--control gives both functions names that no built-in function has.
"""

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

PREFIX = "my_" if IS_CONTROL else ""
CASES = [
    (
        f"CREATE FUNCTION {PREFIX}concat(a text, b text) RETURNS text LANGUAGE sql RETURN a || b",
        f"SELECT count({PREFIX}concat(brand, model))::text FROM products",
        "1",
    ),
    (
        f"CREATE FUNCTION {PREFIX}date_trunc(unit text, day date) RETURNS date LANGUAGE sql "
        "RETURN pg_catalog.date_trunc(unit, day::timestamp)::date",
        f"SELECT min({PREFIX}date_trunc('month', launch_date))::text FROM products",
        "2024-01-01",
    ),
]

observations = []
with start_cluster(2, 4, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    try:
        connection.execute("SET cohash.answer_mode = exact")
        connection.execute("SET cohash.deadline = '60s'")
        connection.execute(
            "CREATE TABLE products (product_id int PRIMARY KEY, brand text, model text, launch_date date)"
        )
        connection.execute("INSERT INTO products VALUES (1, 'a', 'x', '2024-01-15'), (2, 'b', NULL, '2024-02-20')")
    except psycopg.Error as error:
        report_inconclusive(f"the load failed: {error}")
    for creation_sql, query_sql, expected in CASES:
        try:
            connection.execute(creation_sql)
            observed = connection.execute(query_sql).fetchone()[0]
            observations.append((observed == expected, f"expected {expected}, observed {observed}"))
        except psycopg.Error as error:
            is_refusal = error.sqlstate in ("0A000", "42723", "42725") and not IS_CONTROL
            observations.append((is_refusal, f"expected {expected} or a refusal, observed {error.sqlstate}"))
report_result(all(is_right for is_right, _ in observations), "; ".join(text for _, text in observations))
