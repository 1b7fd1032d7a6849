"""SQL-1, SQL-3: a foreign key to a char(n) key ignores trailing spaces, as in PostgreSQL.

The child's varchar column gets the parent's key exactly as a client reads it, with its padding.

Expected: the row is stored and joins. With --control, the client strips the padding.
"""
import psycopg
from harness import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE stores (code char(4) PRIMARY KEY); INSERT INTO stores VALUES ('B1')")
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, code varchar(8) REFERENCES stores)")
    code = connection.execute("SELECT code FROM stores").fetchone()[0]
    try:
        connection.execute("INSERT INTO sales VALUES (1, %s)", [code.strip() if IS_CONTROL else code])
    except psycopg.Error as error:
        report_result(False, f"the INSERT of {code!r} failed with {error.sqlstate}: {error.diag.message_primary}")
    row_count = connection.execute("SELECT count(*) FROM sales JOIN stores USING (code)").fetchone()[0]
    report_result(row_count == 1, f"the join has {row_count} rows; expected: 1")
