"""A possibly missing row has a lower bound above its upper bound.

Promise (docs/answers.md): `NAME_low` and `NAME_high` are the ends of an interval, and a `possibly_missing` row has its
keys and known bounds.

Trigger: a sampled query groups by a key with known values, and filters the summed column outside its range of 1 to 500.
--control uses filters that also match no row, but lie inside that range.
"""

import psycopg
from harness import IS_CONTROL, copy_rows, fetch_records, report_inconclusive, report_result, start_cluster

FILTERS = ["amount = 77.5", "amount BETWEEN 3.2 AND 3.8"] if IS_CONTROL else ["amount > 5000", "amount < 0"]

try:
    with start_cluster(2, 200, 1, "--max-heap", 512) as cluster, cluster.open_connection() as connection:
        connection.execute(
            "CREATE TABLE sales (id integer PRIMARY KEY, is_online boolean NOT NULL, amount numeric(8,2) NOT NULL)"
        )
        copy_rows(connection, "sales", ((index, index % 2 == 0, 1 + index * 7 % 500) for index in range(20_000)))
        connection.execute("SET cohash.deadline = '30s'; SET cohash.sample_percent = 5")
        records_by_filter = {
            condition: fetch_records(
                connection, f"SELECT is_online, sum(amount) FROM sales WHERE {condition} GROUP BY 1"
            )
            for condition in FILTERS
        }
except psycopg.Error as error:
    report_inconclusive(f"a statement failed: {error}")

inverted_bounds = [
    f"{condition}: {record['_status']}, {record['sum_low']} to {record['sum_high']}"
    for condition, records in records_by_filter.items()
    for record in records
    if None not in (record["sum_low"], record["sum_high"]) and record["sum_low"] > record["sum_high"]
]
report_result(
    not inverted_bounds, f"expected: sum_low <= sum_high in each row; observed inverted bounds: {inverted_bounds}"
)
