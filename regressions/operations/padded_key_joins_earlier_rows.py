"""SQL-1: a table of release 0.4.0, whose segments omit their parent key, accepts padded keys and keeps their spaces.

The rows are read before and after an update of their parents, a purge and a restart. --control stores no padding.

Expected: each value has the count with which it was inserted, and a deletion cascades to all spellings of its key.
"""

import os

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster

PADDING = "" if IS_CONTROL else "  "
OPTIONS = "-c cohash.answer_mode=exact -c cohash.deadline=120s"
ROWS_SQL = "INSERT INTO sales SELECT {0} + n, 'B' || n % 500 || '{1}' FROM generate_series(1, 50000) n"
COUNTS_SQL = "SELECT count(*), count(*) FILTER (WHERE code = 'B' || id % 500 || CASE WHEN id > 50000 THEN '{}' ELSE '' END) FROM sales"

release = os.environ.get("COHASH_FORMAT_4")
if not release:
    report_inconclusive("COHASH_FORMAT_4 must name the bin/cohash of that release")
with start_cluster(2, 8, executable=release) as cluster:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE stores (code char(6) PRIMARY KEY, size int)")
        connection.execute("CREATE TABLE sales (id int PRIMARY KEY, code text REFERENCES stores ON DELETE CASCADE)")
        connection.execute("INSERT INTO stores SELECT 'B' || n, 0 FROM generate_series(0, 499) n")
        connection.execute(ROWS_SQL.format(0, ""))
    observed = []
    for statements in (
        [ROWS_SQL.format(50000, PADDING), "UPDATE stores SET size = 1 WHERE code < 'B2'", "DELETE FROM stores WHERE code = 'B7'"],
        ["PURGE DELETED ROWS"],
    ):
        cluster.run_command("stop")
        cluster.executable = COHASH
        cluster.run_command("start")
        with cluster.open_connection(options=OPTIONS) as connection:
            for sql in statements:
                connection.execute(sql)
                observed.append(connection.execute(COUNTS_SQL.format(PADDING)).fetchone())
expected = [(100_000, 100_000)] * 2 + [(99_800, 99_800)] * 2
report_result(observed == expected, f"expected (rows, rows with their inserted value) = {expected}; observed {observed}")
