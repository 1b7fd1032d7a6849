"""SQL-1: a parameter has the type that PostgreSQL infers.

The first UNION makes $1 a timestamp before the third operand compares it with a date.
With --control, the first use has a cast.

Expected, as in PostgreSQL 15: the parameter keeps its time of day.
"""

from harness import IS_CONTROL, report_result, start_cluster

SQL = (f"SELECT $1{'::timestamp' if IS_CONTROL else ''} UNION SELECT shipped_at FROM orders "
       "UNION SELECT order_date FROM orders WHERE order_date = $1 ORDER BY 1")
EXPECTED = [b"2024-01-31 06:30:00", b"2024-02-01 10:00:00"]

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE orders (order_date date, shipped_at timestamp)")
    connection.execute("INSERT INTO orders VALUES ('2024-01-31', '2024-02-01 10:00')")
    result = connection.pgconn.exec_params(SQL.encode(), [b"2024-01-31 06:30"])
    values = [result.get_value(index, 0) for index in range(result.ntuples)]
report_result(values == EXPECTED, f"rows {values}, expected {EXPECTED}")
