"""STO-6, P3, LOAD-10: a running query keeps its load version while a table is replaced.

A query of two rounds starts. Its first round hashes long strings for some seconds; its
second reads `prices`. Meanwhile one transaction replaces `prices` by DROP TABLE, CREATE TABLE and INSERT.

Expected: the query counts the 1,000 old rows, or the 1,000 new ones. `prices` exists at every moment.
With the bug, it fails with 42P01. --control replaces the rows by TRUNCATE and INSERT.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

CREATE_TABLE = "CREATE TABLE prices (price_id bigint PRIMARY KEY) DISTRIBUTED BY (price_id)"
INSERT_ROWS = "INSERT INTO prices SELECT i FROM generate_series(1, 1000) AS g(i)"
QUERY = """SELECT count(*) FROM prices WHERE price_id > (
             SELECT min(length(md5(repeat(item_id::text, 100000)))) - 32 FROM items)"""


def count_prices(connection):
    try:
        return connection.execute(QUERY).fetchone()[0]
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


with start_cluster() as cluster, ThreadPoolExecutor() as executor:
    writer = cluster.open_connection()
    reader = cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=120s")
    writer.execute(f"{CREATE_TABLE}; {INSERT_ROWS}")
    writer.execute("CREATE TABLE items AS SELECT i AS item_id FROM generate_series(10001, 11500) AS g(i)")
    start_time = time.monotonic()
    query = executor.submit(count_prices, reader)
    while not writer.execute(
        "SELECT count(*) FROM cohash.queries WHERE query LIKE 'SELECT count(*) FROM prices%'"
    ).fetchone()[0]:
        time.sleep(0.02)
    writer.execute(
        f"TRUNCATE prices; {INSERT_ROWS}" if IS_CONTROL else f"DROP TABLE prices; {CREATE_TABLE}; {INSERT_ROWS}"
    )
    writer.execute("INSERT INTO items VALUES (1)")  # Makes the nodes fetch the new catalog.
    has_overlapped = not query.done()
    outcome = query.result()
    if outcome == 1000 and not has_overlapped:
        report_inconclusive("the query ended before the replacement")
    report_result(outcome == 1000, f"after {time.monotonic() - start_time:.1f} s the query returned: {outcome}")
