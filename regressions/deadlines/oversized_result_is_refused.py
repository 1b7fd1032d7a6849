"""P3: a query is answered whenever 1% of the partitions respond.

A query without a broadcast selects 192 MB of text. Every partition responds, and the query may be approximate.

Expected: an answer, if need be from a sample.
With the bug, it fails with 54000, because a node's partial result is limited to 56 MiB.
Control: `cohash.sample_percent` asks for that sample.
"""

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

with start_cluster(2, 200) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '60s'")
    connection.execute("CREATE TABLE notes (note_id integer PRIMARY KEY, body text) DISTRIBUTED BY (note_id)")
    for offset in range(0, 60000, 20000):
        connection.execute(
            f"INSERT INTO notes SELECT i, repeat(md5(i::text), 100) FROM generate_series({offset}, {offset + 19999}) i"
        )
    if IS_CONTROL:
        connection.execute("SET cohash.sample_percent = 5")
    try:
        outcome = fetch_records(connection, "SELECT * FROM notes")[0]["_answer"]
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {error.diag.message_primary}"
report_result(outcome in ("exact", "approximate"), outcome)
