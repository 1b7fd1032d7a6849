"""A query through a view that hides rows by a join is refused although most partitions respond.

Promise (P3): a query is answered if at least 1% of the partitions respond.

Trigger: two of four nodes are killed, and an analyst sums a view that joins a table which she cannot read.
With `--control`, she can read the table.

Expected: an approximate answer with an estimate.
"""
import psycopg
from harness import IS_CONTROL, copy_rows, fetch_records, report_inconclusive, report_result, start_cluster

with start_cluster(4, 64, 1, "--max-heap", 512) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, amount integer); CREATE ROLE maria IN ROLE analysts")
    copy_rows(connection, "sales", [(sale_id, sale_id % 10) for sale_id in range(20_000)])
    connection.execute("CREATE TABLE tiers (amount integer PRIMARY KEY, reader text) DISTRIBUTED REPLICATED")
    connection.execute("INSERT INTO tiers SELECT generate_series(0, 7), 'maria'")
    connection.execute("CREATE VIEW small_sales AS SELECT amount FROM sales NATURAL JOIN tiers WHERE reader = 'maria'")
    connection.execute("GRANT SELECT ON small_sales TO maria")
    if not IS_CONTROL:
        connection.execute("REVOKE SELECT ON sales FROM PUBLIC")
    for node in cluster.list_processes("node")[:2]:
        cluster.kill_process(node)
    connection.execute("SET ROLE maria")
    try:
        record = fetch_records(connection, "SELECT sum(amount) AS total FROM small_sales")[0]
    except psycopg.Error as error:
        report_result(False, f"{error.sqlstate}: {error.diag.message_primary}")
    if record["_answer"] != "approximate":
        report_inconclusive("the killed nodes share no partition")
    report_result(record["total"] is not None, str(record))
