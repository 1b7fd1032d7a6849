"""INT-1, INT-3, INT-4: the interval of a percentile allows for split keys and incomplete broadcasts.

The percentile reads an outer join of two inputs that both have a split key. With --control, no key is split.

Expected: each query's intervals cover at least 80%.
"""

import random

from harness import IS_CONTROL, copy_rows, report_inconclusive, report_result, start_cluster

PERCENTILE = (
    "SELECT percentile_cont({}) WITHIN GROUP (ORDER BY a.income) "
    "FROM customers a LEFT JOIN customers b ON b.referrer_id = a.id"
)
QUERIES = {"median": PERCENTILE.format(0.5), "90th percentile": PERCENTILE.format(0.9)}
DRAW_COUNT = 30

with start_cluster(2, 64) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute(f"""
        CREATE TABLE customers (id bigint PRIMARY KEY, referrer_id bigint, income integer)
          DISTRIBUTED BY (id) WITH (split_threshold = {"off" if IS_CONTROL else 500});
        CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint, product_id integer, amount integer)
          COLOCATE WITH customers (customer_id);
        CREATE TABLE offers (id integer PRIMARY KEY, product_id integer) DISTRIBUTED BY (id)""")
    generator = random.Random(1)
    copy_rows(
        connection,
        "customers",
        ((index, generator.randrange(1000), generator.randrange(10_000)) for index in range(1000)),
    )
    copy_rows(
        connection,
        "orders",
        (
            (index, index % 1000 if index % 6 else 0, generator.randrange(200), generator.randrange(10_000))
            for index in range(12_000)
        ),
    )
    copy_rows(connection, "offers", ((index, generator.randrange(200)) for index in range(400)))
    if bool(connection.execute("SELECT * FROM cohash.split_keys").fetchall()) == IS_CONTROL:
        report_inconclusive("cohash.split_keys does not match split_threshold")
    is_right, observations = True, []
    for name, sql in QUERIES.items():
        connection.execute("SET cohash.sample_percent = 100")
        expected = connection.execute(sql).fetchone()[0]
        connection.execute("SET cohash.sample_percent = 50")
        rows = [connection.execute(sql).fetchone()[:3] for _ in range(DRAW_COUNT)]
        misses = [
            (value, low, high)
            for value, low, high in rows
            if (low is not None and low > expected) or (high is not None and high < expected)
        ]
        is_right &= len(misses) <= 0.2 * DRAW_COUNT
        observations.append(f"{name}: {len(misses)} of {DRAW_COUNT} miss {expected} {misses[:1]}")
report_result(is_right, "; ".join(observations))
