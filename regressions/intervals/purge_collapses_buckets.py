"""P2, INT-1 (docs/accuracy.md): 95% intervals contain the true value at least 93% of the time, also after a purge.

A table without a primary key is hashed on all of its columns, which is the default. Its identifying column is dropped and
purged. Ten customers are then deleted from another table, and a second purge rewrites the partitions. Queries that are
too heavy for their deadline read a sample of the buckets.

Expected: the intervals contain the true count in at least 93% of the answers; the script accepts 80%.
With the bug, the rewrite hashes the erased column as NULL. All rows that now look equal move to one bucket, while the
recorded family size stays 1, so a sample without that bucket gives an interval such as [0, 42] for 48,000.
--control drops the column and deletes the customers, but omits the purges.
"""

import time

import psycopg
from harness import IS_CONTROL, execute_statement, fetch_records, report_inconclusive, report_result, start_cluster

ROW_COUNT = 2_400_000
FREE_ROW_INTERVAL = 50
TRUE_COUNT = ROW_COUNT // FREE_ROW_INTERVAL
QUERY_COUNT = 50
# The hashes have 32 characters, so the condition selects channel 1; they only make the scan slow.
QUERY = (
    "SELECT count(*) AS visit_count FROM visits "
    "WHERE length(md5(md5(md5(md5(md5(md5(md5(md5(md5(md5(amount::text))))))))))) + channel = 33"
)

with start_cluster(2, 2, 1, "--max-heap", 1024) as cluster, cluster.open_connection() as connection:
    connection.execute("CREATE TABLE customers (id integer PRIMARY KEY) DISTRIBUTED BY (id)")
    connection.execute("INSERT INTO customers SELECT n FROM generate_series(1, 100) n")
    connection.execute("CREATE TABLE visits (visitor_id bigint, channel integer, amount bigint)")
    with connection.cursor().copy("COPY visits FROM STDIN") as copy:
        copy.write(
            "".join(
                f"{index}\t1\t0\n" if index % FREE_ROW_INTERVAL == 0 else f"{index}\t0\t{index * 7919}\n"
                for index in range(ROW_COUNT)
            )
        )
    outcome = execute_statement(connection, "ALTER TABLE visits DROP COLUMN visitor_id")
    if outcome == "0A000":
        report_result(True, "DROP COLUMN refused a column of the distribution key")
    if not IS_CONTROL:
        connection.execute("PURGE DELETED ROWS")
    connection.execute("DELETE FROM customers WHERE id <= 10")
    if not IS_CONTROL:
        connection.execute("PURGE DELETED ROWS")

    connection.execute("SET cohash.deadline = '60s'")
    for _ in range(2):
        start_time = time.monotonic()
        exact_record = fetch_records(connection, QUERY)[0]
    if exact_record["visit_count"] != TRUE_COUNT:
        report_result(False, f"expected the exact count {TRUE_COUNT}; observed {exact_record}")
    connection.execute(f"SET cohash.deadline = '{max(500, int((time.monotonic() - start_time) * 200))}ms'")
    answers = []
    for _ in range(QUERY_COUNT):
        try:
            record = fetch_records(connection, QUERY)[0]
        except psycopg.errors.InsufficientResources:
            continue
        if record["_answer"] == "approximate":
            answers.append((record["visit_count_low"], record["visit_count_high"], int(record["_percent_included"])))

if len(answers) < QUERY_COUNT // 2:
    report_inconclusive(f"only {len(answers)} of {QUERY_COUNT} answers were approximate")
misses = [
    answer
    for answer in answers
    if not (answer[0] or 0) <= TRUE_COUNT <= (TRUE_COUNT if answer[1] is None else answer[1])
]
print("misses (low, high, percent included):", misses[:6])
report_result(
    len(misses) <= 0.2 * len(answers),
    f"expected at least 93% of the intervals to contain {TRUE_COUNT}; observed {len(answers) - len(misses)} of {len(answers)}",
)
