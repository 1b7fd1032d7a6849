"""SQL-1: a `bpchar` without a length accepts any value and keeps its trailing spaces, as in PostgreSQL 15.

Trigger: a longer value for a column that CREATE TABLE AS made from `max` of a `char(3)`, and a `bpchar` constant.
--control uses `varchar` for both.

Expected: 'abcdef' is stored, and 'a  ' is returned. With the bug, the first is 22001 and the second is 'a'.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

COLUMN_TYPE, CONSTANT_TYPE = ("varchar(3)", "varchar") if IS_CONTROL else ("char(3)", "bpchar")

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=30s")
    connection.execute(f"CREATE TABLE products (id integer PRIMARY KEY, code {COLUMN_TYPE})")
    connection.execute("INSERT INTO products VALUES (1, 'abc')")
    connection.execute("CREATE TABLE maximums AS SELECT id, max(code) AS code FROM products GROUP BY id")
    try:
        connection.execute("INSERT INTO maximums VALUES (2, 'abcdef')")
        stored_value = connection.execute("SELECT code FROM maximums WHERE id = 2").fetchone()[0]
    except psycopg.errors.StringDataRightTruncation as error:
        stored_value = f"error {error.sqlstate}"
    constant = connection.execute(f"SELECT 'a  '::{CONSTANT_TYPE}").fetchone()[0]
report_result(
    (stored_value, constant) == ("abcdef", "a  "),
    f"the insertion gave {stored_value!r}, expected 'abcdef'; the constant is {constant!r}, expected 'a  '",
)
