"""P3, DL-1: a sampled query of 40 rows on a healthy cluster is answered within its deadline.

Trigger: outer self-joins of a table with a split key, and a correlated `mode()`, at cohash.sample_percent = 50.

Expected: an answer within 2 s. With the bug, the query gets 53000.
--control compares with a constant instead of the subquery.
"""

import random

import psycopg
from harness import IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster

CUSTOMER_COUNT = 40
RUN_COUNT = 3
MODE_SQL = "(SELECT mode() WITHIN GROUP (ORDER BY e.income) FROM customers e WHERE e.referrer_id = b.id)"
QUERY_SQL = f"""
    SELECT count(*) FROM customers a
      FULL JOIN customers b ON b.referrer_id = a.id
      FULL JOIN customers c ON c.income = b.income
      FULL JOIN customers d ON d.referrer_id = c.id
    WHERE a.income > {50 if IS_CONTROL else MODE_SQL}"""

with start_cluster(2, 64) as cluster, cluster.open_connection() as connection:
    connection.execute("""
        CREATE TABLE customers (id bigint PRIMARY KEY, referrer_id bigint, income integer)
          DISTRIBUTED BY (id) WITH (split_threshold = 500);
        CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint) COLOCATE WITH customers (customer_id)""")
    generator = random.Random(1)
    copy_rows(
        connection,
        "customers",
        ((index, generator.randrange(CUSTOMER_COUNT), generator.randrange(100)) for index in range(CUSTOMER_COUNT)),
    )
    copy_rows(connection, "orders", ((index, index % CUSTOMER_COUNT if index % 2 else 0) for index in range(2000)))
    if not connection.execute("SELECT * FROM cohash.split_keys").fetchall():
        report_inconclusive("cohash.split_keys is empty")
    connection.execute("SET cohash.deadline = '60s'")
    connection.execute(QUERY_SQL)  # Warms up the JVMs.
    connection.execute("SET cohash.deadline = '2s'; SET cohash.sample_percent = 50")
    refusal_count = 0
    for _ in range(RUN_COUNT):
        try:
            connection.execute(QUERY_SQL)
        except psycopg.errors.InsufficientResources:
            refusal_count += 1
report_result(refusal_count == 0, f"{refusal_count} of {RUN_COUNT} runs got 53000")
