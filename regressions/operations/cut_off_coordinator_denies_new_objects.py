"""A coordinator without a quorum gives a retryable error for a function or role that it has not heard of.

Promise (docs/guarantees.md, "Further promises under faults"): a change of the schema or of a privilege applies everywhere once
it is acknowledged.

Trigger: coordinator 2 is cut off, and a function and a role are created through coordinator 0.
--control cuts no link.
"""

import time

from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

CHANGES = "CREATE FUNCTION add_one(n integer) RETURNS integer LANGUAGE sql AS 'SELECT n + 1'; CREATE ROLE pricing"

with start_isolated_cluster(2, 4, 3) as cluster, cluster.open_connection(0) as admin:
    reader = cluster.open_connection(2)
    with cluster.cut_links([] if IS_CONTROL else [2], [0, 1]):
        deadline = time.monotonic() + 60
        while (outcome := execute_statement(admin, CHANGES)) not in ("committed", "42723"):
            if time.monotonic() > deadline:
                report_inconclusive(f"the changes were not acknowledged within 60 s: {outcome}")
            time.sleep(0.5)
        outcomes = [execute_statement(reader, sql) for sql in ("SELECT add_one(1)", "SET ROLE pricing")]
expected_outcomes = ["committed" if IS_CONTROL else "57P03"] * 2
report_result(outcomes == expected_outcomes, f"expected {expected_outcomes}, observed {outcomes}")
