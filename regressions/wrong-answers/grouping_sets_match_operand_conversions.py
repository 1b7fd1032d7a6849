"""Grouping sets match a key with an operand's conversion, or inside a row comparison, where PostgreSQL does not.

Promise (docs/sql.md): an exact answer equals PostgreSQL's.

Trigger: the select item is lowered to an expression that contains the key of another grouping set. PostgreSQL has
operators for these pairs of types, and so no cast. The item is NULL in the set that has all of its columns.
`--control` replaces that key by an unrelated one.

Expected: the values of PostgreSQL 15.
"""
import datetime

from harness import IS_CONTROL, report_result, start_cluster

# A key, a select item, and its value in the other grouping set.
CASES = [("sold_on::timestamp", "sold_on + interval '1 day'", datetime.datetime(2024, 1, 2)),
         ("sold_on::timestamptz", "sold_on < now()", True),
         ("discount::float8", "discount > 0.25", True),
         ("year < 2024", "(year, month) < (2024, 7)", True)]

with start_cluster(2, 8, 1, "--max-heap", 1024) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s")
    connection.execute("CREATE TABLE sales (year int, month int, sold_on date, discount real)")
    connection.execute("INSERT INTO sales VALUES (2023, 9, '2024-01-01', 0.5)")
    wrong_values = {}
    for key, item, expected in CASES:
        (value,) = connection.execute(f"""SELECT {item} FROM sales
            GROUP BY GROUPING SETS ((year, month, sold_on, discount), ({'month + 1' if IS_CONTROL else key}))
            HAVING grouping(year) = 0""").fetchone()
        if value != expected:
            wrong_values[item] = value
report_result(not wrong_values, f"wrong values: {wrong_values}")
