"""P3: a query is refused although every partition responded, because no sample shortens its final plan.

The nodes return two rows for any sample, which the coordinator joins with 10^12 generated ones.
Expected: an exact or approximate answer. --control generates 1,000 rows.
"""

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

SERIES = f"generate_series(1, {10 if IS_CONTROL else 10000})"
QUERY = f"""SELECT count(*) FROM (SELECT region, count(*) AS n FROM sales GROUP BY region) totals,
  {SERIES} a, {SERIES} b, {SERIES} c WHERE n + a < b * c"""

with start_cluster(2, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, region integer) DISTRIBUTED BY (id)")
    connection.execute("INSERT INTO sales SELECT i, i % 2 FROM generate_series(1, 100) i")
    connection.execute("SET cohash.deadline = '10s'")
    try:
        outcome = fetch_records(connection, QUERY)[0]["_answer"]
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {str(error).splitlines()[0]}"
report_result(outcome in ("exact", "approximate"), outcome)
