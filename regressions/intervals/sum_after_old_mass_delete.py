"""P2, INT-2: the approximate sum of a column contains the true value after an earlier release deleted most rows.

Under the previous release (COHASH_FORMAT_2), four batches load 2 million rows, and a DELETE keeps 50 of them.
With --control, only the 50 rows are loaded.

Expected: after the upgrade, every interval contains the exact sum, and the manifest soon bounds it within 1% again.
With the bug, the manifest's sums keep the rounding error of the deleted rows, which that release did not count.
"""

import os
import time

from harness import COHASH, IS_CONTROL, report_inconclusive, report_result, start_cluster
from interval_checks import fetch_exact, fetch_samples, open_session

BATCH_COUNT, BATCH_ROW_COUNT = (1, 50) if IS_CONTROL else (4, 500_000)
TIMEOUT_SECONDS = 60
QUERY = "SELECT sum(price) AS price FROM sales"

if "COHASH_FORMAT_2" not in os.environ:
    report_inconclusive("COHASH_FORMAT_2 must name the bin/cohash of a release with storage format 2")

with start_cluster(2, 5, executable=os.environ["COHASH_FORMAT_2"]) as cluster:
    with open_session(cluster) as connection:
        connection.execute("CREATE TABLE sales (id integer PRIMARY KEY, price numeric(12,2))")
        for first_id in range(0, BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
            with connection.cursor().copy("COPY sales FROM STDIN") as copy:
                copy.write("".join(f"{first_id + offset}\t19999.99\n" for offset in range(BATCH_ROW_COUNT)))
        connection.execute("DELETE FROM sales WHERE id >= 50")
        # A replay of the log would count the deleted rows, so a snapshot must replace it.
        while not any(cluster.directory.glob("**/sm/snapshot.*.md5")):
            for index in range(100):
                connection.execute(f"CREATE OR REPLACE VIEW filler AS SELECT {index} AS value")
    cluster.run_command("stop")
    cluster.executable = COHASH
    cluster.start_process(*cluster.list_processes("coordinator"), *cluster.list_processes("node"))
    cluster.run_command("wait")
    with open_session(cluster) as connection:
        expected = fetch_exact(connection, QUERY)[0]["price"]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            intervals = [(row["price_low"], row["price_high"]) for (row,) in fetch_samples(connection, QUERY, 50, 5)]
            is_covered = all(low <= expected <= high for low, high in intervals)
            is_narrow = all(high - low < expected / 100 for low, high in intervals)
            if is_narrow or not is_covered or time.monotonic() > deadline:
                break
            time.sleep(0.5)
report_result(is_covered and is_narrow, f"the sum is {expected}, and its intervals are {intervals[:2]}")
