"""P2, INT-4 (docs/accuracy.md): intervals allow for a partition that is missing because of its rows.

Trigger: the step that reads the matching rows silences its nodes before they send any message for the query, as a
full garbage collection can. The script pauses those nodes before the query, so that the coordinator receives the same
messages. Most matching rows are in the partitions of one pair of nodes.

With --control the matching rows are spread over all partitions.
"""
from harness import IS_CONTROL, fetch_records, pause_processes, report_result, start_cluster
from interval_checks import contains_value, fetch_exact, open_session

SALE_COUNT = 6000
SQL = "SELECT count(*) AS value FROM sales WHERE is_returned"

with start_cluster(4, 100) as cluster, open_session(cluster, "8s") as connection:
    connection.execute("CREATE TABLE sales (sale_id bigint PRIMARY KEY, is_returned boolean)")
    connection.execute(f"INSERT INTO sales SELECT n, n % 50 = 0 FROM generate_series(1, {SALE_COUNT}) AS n")
    nodes = cluster.list_processes("node")
    with pause_processes(nodes[:2]):
        readable_ids = [row["sale_id"] for row in fetch_records(connection, "SELECT sale_id FROM sales")]
    costly_ids = sorted(set(range(1, SALE_COUNT + 1)) - set(readable_ids))
    connection.execute("SET cohash.deadline = '30s'")
    if not IS_CONTROL:
        connection.execute("UPDATE sales SET is_returned = true WHERE sale_id = ANY(%s)", [costly_ids])
    expected = fetch_exact(connection, SQL)[0]["value"]
    connection.execute("SET cohash.deadline = '8s'")
    with pause_processes(nodes[:2]):
        row = fetch_records(connection, SQL)[0]

report_result(
    contains_value(row, "value", expected),
    f"expected bounds that contain {expected}; observed [{row['value_low']}, {row['value_high']}]",
)
