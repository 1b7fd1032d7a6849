"""P3: the first query of new processes gets the estimate of its first wave, although its code is not compiled.

Trigger: each of two joins, which no machine finishes in 15 s, is the first query of a new cluster with 200 partitions.
They are the joins of FinalPlanDeadlineTest, which runs them on compiled code.

Expected: an approximate answer with covering bounds, from the first wave: 2 or 3 partitions, or up to 7 after further requests.
--control first runs the join on a requested sample.
"""

from harness import IS_CONTROL, copy_rows, fetch_records, report_result, start_cluster

GATHERED_JOIN = """WITH gathered AS (SELECT id FROM sales ORDER BY id LIMIT 5000)
  SELECT count(*) FROM gathered a, gathered b, gathered c WHERE (a.id * b.id + c.id) % 2 >= 0"""
BROADCAST_JOIN = """SELECT count(*) FROM sales a, sales b, sales c, generate_series(1, 4) d
  WHERE md5((a.id * b.id + c.id + d)::text) <> ''"""


def check_first_query(sql: str, true_count: float, has_only_bounds: bool = False) -> bool:
    with start_cluster(2, 200) as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (id bigint PRIMARY KEY) DISTRIBUTED BY (id)")
        copy_rows(connection, "sales", ((index,) for index in range(1, 4001)))
        connection.execute("SET cohash.deadline = '15s'")
        if IS_CONTROL:
            connection.execute(f"SET cohash.sample_percent = 1.5; {sql}; RESET cohash.sample_percent")
        row = fetch_records(connection, sql)[0]
        log_entry = fetch_records(
            connection, "SELECT detail, timeline FROM cohash.queries ORDER BY query_id DESC LIMIT 1"
        )[0]
    print(row, log_entry)
    return (
        row["_answer"] == "approximate"
        and 2 <= row["_partitions_included"] <= 7
        and "first ended" in log_entry["timeline"]
        and "last ended" not in log_entry["timeline"]
        and (not has_only_bounds or (row["count"] is None and row["_status"] == "uncertain"))
        and 0 < row["count_low"] <= true_count
        and (row["count_high"] is None or row["count_high"] >= true_count)
    )


results = {"gathered": check_first_query(GATHERED_JOIN, 64e9, has_only_bounds=True), "broadcast": check_first_query(BROADCAST_JOIN, 256e9)}
report_result(all(results.values()), f"answered from the first wave: {results}")
