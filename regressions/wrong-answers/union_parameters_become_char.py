"""SQL-1: two untyped operands of a UNION are text, also if a later operand is a char(n).

Expected, as in PostgreSQL 15 and at 743e718e: 'ab' and 'ab ' are distinct, so the count is 3.
With the bug, both parameters are inferred as bpchar, and the count is 2.
With --control, the first parameter has a cast to text.
"""

from harness import IS_CONTROL, report_result, start_cluster

SQL = f"SELECT count(*) FROM (SELECT $1{'::text' if IS_CONTROL else ''} UNION SELECT $2 UNION SELECT code FROM items) codes"

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE items (code char(5))")
    connection.execute("INSERT INTO items VALUES ('xy')")
    row_count = connection.pgconn.exec_params(SQL.encode(), [b"ab", b"ab "]).get_value(0, 0)
report_result(row_count == b"3", f"count {row_count}, expected 3")
