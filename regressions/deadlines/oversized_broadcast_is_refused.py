"""P3: a query is answered whenever 1% of the partitions respond.

A join that is not co-located broadcasts 64 MB of text. Every partition responds, and the query may be approximate.

Expected: an answer, if need be from a sample, whose broadcast is smaller.
With the bug, it fails with 54000, because a broadcast is limited to 48 MiB.
Control: `cohash.sample_percent` asks for that sample.
"""

import psycopg
from harness import IS_CONTROL, fetch_records, report_result, start_cluster

QUERY = "SELECT count(*) FROM notes a JOIN notes b ON a.reply_id = b.topic_id AND a.body < b.body"

with start_cluster(2, 8) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute(
        "CREATE TABLE notes (note_id integer PRIMARY KEY, reply_id integer, topic_id integer, body text)"
        " DISTRIBUTED BY (note_id)"
    )
    connection.execute(
        "INSERT INTO notes SELECT i, i + 1, i, repeat(md5(i::text), 100) FROM generate_series(1, 20000) i"
    )
    if IS_CONTROL:
        connection.execute("SET cohash.sample_percent = 25")
    try:
        outcome = fetch_records(connection, QUERY)[0]["_answer"]
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {error.diag.message_primary}"
report_result(outcome in ("exact", "approximate"), outcome)
