"""SPILL-1: a window over an exchange spills, so a query that fits on the disks does not fail for memory.

Three nodes with heaps of 512 MiB compute `lag(body, 400)` over 12,000 texts of 20 KB.

Expected: the exact count.
With the bug, the query fails with 54000.
Control: the texts have 32 bytes.
"""

import psycopg
from harness import IS_CONTROL, copy_rows, fetch_records, report_result, start_cluster

ROW_COUNT = 12_000
REPETITION_COUNT = 4 if IS_CONTROL else 2500
QUERY = """SELECT count(*) FROM (SELECT body, lag(body, 400) OVER (ORDER BY note_id) AS earlier_body FROM notes) n
WHERE earlier_body < body"""

with start_cluster(3, 24, 1, "--max-heap", 512) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '60s'; SET cohash.answer_mode = exact")
    connection.execute("CREATE TABLE notes (note_id integer PRIMARY KEY, body text) DISTRIBUTED BY (note_id)")
    copy_rows(connection, "notes", ((note_id, f"{note_id:08}" * REPETITION_COUNT) for note_id in range(ROW_COUNT)))
    try:
        outcome = fetch_records(connection, QUERY)[0]["count"]
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {error.diag.message_primary}"
report_result(outcome == ROW_COUNT - 400, outcome)
