"""ANS-5, INT-1: a `present` row is in the true result, and a sum covers its true value.

A subquery groups a broadcast join by the broadcast's primary key, and is outer-joined to the refunds.
With --control, the join compares `l.order_id + 0`, so that the groups are merged across partitions.

Expected: no refund is `present` twice, and the intervals of the sum contain its exact value.
"""

from collections import Counter

from harness import IS_CONTROL, copy_rows, fetch_records, report_result, start_cluster

SOURCE = f"""refunds LEFT JOIN (
    SELECT r.id, max(l.fee) AS fee
    FROM line_items l JOIN refunds r ON r.id = l.refund_id AND r.order_id = l.order_id {"+ 0" if IS_CONTROL else ""}
    GROUP BY r.id) AS fees USING (id)"""
TOTAL = f"SELECT sum(amount + coalesce(fee, 0)) FROM {SOURCE}"
DRAW_COUNT = 20

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("""
        CREATE TABLE customers (id bigint PRIMARY KEY) DISTRIBUTED BY (id);
        CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint) COLOCATE WITH customers (customer_id);
        CREATE TABLE line_items (order_id bigint, refund_id bigint, fee integer) COLOCATE WITH orders (order_id);
        CREATE TABLE refunds (id bigint PRIMARY KEY, customer_id bigint, order_id bigint, amount integer)
          COLOCATE WITH customers (customer_id)""")
    copy_rows(connection, "customers", ((index,) for index in range(500)))
    copy_rows(connection, "orders", ((index, index % 500) for index in range(1000)))
    copy_rows(
        connection,
        "line_items",
        ((index, (index + offset) % 200, 1 + index % 5) for index in range(1000) for offset in range(2)),
    )
    copy_rows(connection, "refunds", ((index, index, index, 1000 + index) for index in range(200)))
    expected = connection.execute(TOTAL).fetchone()[0]
    connection.execute("SET cohash.sample_percent = 90")
    rows = fetch_records(connection, f"SELECT amount, fee FROM {SOURCE}")
    copy_counts = Counter(row["amount"] for row in rows if row["_status"] == "present")
    totals = [connection.execute(TOTAL).fetchone()[:3] for _ in range(DRAW_COUNT)]
    misses = [
        (value, low, high)
        for value, low, high in totals
        if (low is not None and low > expected) or (high is not None and high < expected)
    ]
report_result(
    copy_counts.total() == len(copy_counts) and len(misses) <= 0.2 * DRAW_COUNT,
    f"{copy_counts.total()} present rows of {len(copy_counts)} refunds; "
    f"{len(misses)} of {DRAW_COUNT} sums miss {expected} {misses[:1]}",
)
