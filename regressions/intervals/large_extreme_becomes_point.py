"""INT-2: an interval has zero width only if its value is proven.

The query adds a 19-digit prefix to ticket numbers, and computes their span for one status.
With --control, the prefix is 0.

Expected: at 50% of the partitions, no interval of zero width is wrong. With the bug, the seen extreme and the manifest's
bound round to the same double, so an expression of the extreme is taken as proven.
"""

from harness import IS_CONTROL, copy_rows, report_result, start_cluster
from interval_checks import measure_coverage, open_session

ROW_COUNT = 2_000
PREFIX = 0 if IS_CONTROL else 4 * 10**18
QUERY = f"SELECT max({PREFIX} + ticket_id) - min({PREFIX} + ticket_id) AS value FROM tickets WHERE status = 1"

with start_cluster(2, 100) as cluster, open_session(cluster) as connection:
    connection.execute("CREATE TABLE tickets (ticket_id bigint PRIMARY KEY, status integer)")
    copy_rows(connection, "tickets", ((index, index % 3) for index in range(ROW_COUNT)))
    covered_count, interval_count, zero_width_count, example = measure_coverage(connection, QUERY, 50, 40)
report_result(
    zero_width_count == 0,
    f"{covered_count} of {interval_count} intervals cover; {zero_width_count} wrong ones have zero width: {example}",
)
