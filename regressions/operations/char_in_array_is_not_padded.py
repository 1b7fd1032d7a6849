"""SQL-1: a `bpchar` without a length is displayed with its trailing spaces, as in PostgreSQL 15.

Trigger: the value passes through an array, a recursive query, or a reference to an outer query.
--control uses `varchar`.

Expected: each query returns 'a  '. With the bug, it returns 'a'.
"""

from harness import IS_CONTROL, report_result, start_cluster

VALUE = "'a  '::" + ("varchar" if IS_CONTROL else "bpchar")
QUERIES = [
    f"SELECT (ARRAY[{VALUE}])[1]",
    f"WITH RECURSIVE r (code, n) AS (SELECT {VALUE}, 1 UNION ALL SELECT code, 2 FROM r WHERE n = 1) SELECT code FROM r",
    f"SELECT (SELECT code) FROM (SELECT {VALUE} AS code) codes",
]

with start_cluster(2, 4) as cluster:
    connection = cluster.open_connection(options="-c cohash.deadline=30s")
    values = [connection.execute(query).fetchone()[0] for query in QUERIES]
report_result(set(values) == {"a  "}, f"the queries returned {values}, expected 'a  ' from each")
