"""P3, DL-1: a query that is too large for its deadline gets a sample or bounds on a healthy cluster.

Trigger: the smallest sample is itself too costly. Among 2 million rows in 16 partitions, a join without an equality
compares billions of pairs in each partition, and an OFFSET sorts and sends 400,000 texts of 2 KB.

Expected: an answer to both queries. With the bug, the join gets 53000, and the OFFSET 53000 or 54000.
Control: the table has 1,000 rows, and the deadline is a minute.
"""

import psycopg
from harness import IS_CONTROL, report_result, start_cluster

ROW_COUNT = 1000 if IS_CONTROL else 2_000_000
QUERIES = {
    "join": "SELECT count(*) FROM sales a JOIN sales b ON a.id + b.id < a.product * b.product",
    "offset": f"SELECT repeat(md5(id::text), 64) AS note FROM sales ORDER BY note OFFSET {ROW_COUNT // 5} LIMIT 5",
}

with start_cluster(2, 16, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '60s'")
    connection.execute("CREATE TABLE sales (id integer, product integer) DISTRIBUTED BY (id)")
    connection.execute(
        "INSERT INTO sales SELECT 1000 * i + j, j"
        f" FROM generate_series(0, {ROW_COUNT // 1000 - 1}) i, generate_series(0, 999) j"
    )
    if not IS_CONTROL:
        connection.execute("RESET cohash.deadline")
    sqlstates = {}
    for name, query in QUERIES.items():
        try:
            connection.execute(query)
        except psycopg.Error as error:
            sqlstates[name] = error.sqlstate
report_result(not sqlstates, f"errors: {sqlstates}")
