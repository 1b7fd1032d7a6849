"""P2, INT-2: an interval of an integer or numeric sum has zero width only at the true value.

One row holds the largest bigint as a placeholder, and 200 others hold 0, 1 or 2. With half of the partitions,
the missing rows add less than the spacing of doubles at the seen sum.

Expected: every interval contains the true sum. With the bug, each sample that has the placeholder reports the sum
of the seen rows with zero width. With --control, the placeholder is 1,000,000.
"""

from harness import IS_CONTROL, fetch_records, report_result, start_cluster

DRAW_COUNT = 40
PLACEHOLDER = 1_000_000 if IS_CONTROL else 2**63 - 1
EXPECTED_SUM = PLACEHOLDER + sum(number % 3 for number in range(1, 201))

with start_cluster() as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, units bigint) DISTRIBUTED BY (id)")
    connection.execute("INSERT INTO sales SELECT number, number % 3 FROM generate_series(1, 200) number")
    connection.execute(f"INSERT INTO sales VALUES (0, {PLACEHOLDER})")
    connection.execute("SET cohash.sample_percent = 50; SET cohash.deadline = '30s'")
    answers = [fetch_records(connection, "SELECT sum(units) AS total FROM sales")[0] for _ in range(DRAW_COUNT)]
    wrong_sums = [row["total_low"] for row in answers if row["total_low"] == row["total_high"] != EXPECTED_SUM]
    report_result(
        not wrong_sums,
        f"{len(wrong_sums)} of {DRAW_COUNT} intervals have zero width at a wrong value, such as {wrong_sums[:1]}; "
        f"the true sum is {EXPECTED_SUM}",
    )
