"""P2, INT-2: the approximate sum of a column contains the true value after most rows were deleted.

Four batches load 2 million rows with one ordinary price, and a DELETE keeps 50 of them.

Expected: every interval of sum(price) and sum(weight) contains the exact sum. With the bug, the manifest's sums keep
the rounding error of the deleted rows, so every interval misses, that of the numeric column with zero width.
With --control, only the 50 rows are loaded.
"""

from harness import IS_CONTROL, fetch_records, report_result, start_cluster

BATCH_COUNT, BATCH_ROW_COUNT = (1, 50) if IS_CONTROL else (4, 500_000)
DRAW_COUNT = 10
ROUNDING_TOLERANCE = 1e-9  # The order of additions changes an exact sum of doubles too.
QUERY = "SELECT sum(price) AS price, sum(weight) AS weight FROM sales"

with start_cluster(2, 5) as cluster, cluster.open_connection() as connection:
    connection.execute("SET cohash.deadline = '30s'")
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, price numeric(12,2), weight double precision)")
    for first_id in range(0, BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
        with connection.cursor().copy("COPY sales FROM STDIN") as copy:
            copy.write("".join(f"{first_id + offset}\t19999.99\t19.99\n" for offset in range(BATCH_ROW_COUNT)))
    connection.execute("DELETE FROM sales WHERE id >= 50")
    (exact,) = fetch_records(connection, QUERY)
    connection.execute("SET cohash.sample_percent = 50")
    answers = [fetch_records(connection, QUERY)[0] for _ in range(DRAW_COUNT)]
    misses = [
        f"sum({name}) is {exact[name]}, outside [{row[name + '_low']}, {row[name + '_high']}]"
        for row in answers
        for name in ("price", "weight")
        if max(row[name + "_low"] - exact[name], exact[name] - row[name + "_high"]) > ROUNDING_TOLERANCE
    ]
    report_result(not misses, f"{len(misses)} of {2 * DRAW_COUNT} intervals miss: {misses[:2]}")
