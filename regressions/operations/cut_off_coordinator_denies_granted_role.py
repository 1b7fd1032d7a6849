"""A coordinator without a quorum reports 42501 for a privilege whose GRANT was acknowledged.

Promise (docs/guarantees.md, "Further promises under faults"): a change of the schema or of a privilege applies everywhere once
it is acknowledged. For a table that it does not know, such a coordinator already reports the retryable 57P03.

Trigger: coordinator 2 is cut off from the other coordinators. A GRANT is acknowledged through coordinator 0, and the grantee
then queries coordinator 2.

Expected: the count, or an error that a client may retry (classes 08, 40, 53 and 57).
--control cuts no link.
"""

import time

import psycopg
from harness import IS_CONTROL, execute_statement, report_inconclusive, report_result
from isolated_cluster import start_isolated_cluster

RETRYABLE_CLASSES = ("08", "40", "53", "57")
GRANT = "GRANT USAGE ON SCHEMA pricing TO maria; GRANT SELECT ON pricing.costs TO maria"


def fetch_outcome(connection, sql):
    """Returns the first value as text, or the SQLSTATE and the message."""
    try:
        return str(connection.execute(sql).fetchone()[0])
    except psycopg.Error as error:
        return f"{error.sqlstate or '08006'} {str(error).splitlines()[0]}"


with start_isolated_cluster(2, 4, 3) as cluster, cluster.open_connection(0) as admin:
    admin.execute("CREATE SCHEMA pricing")
    admin.execute("CREATE TABLE pricing.costs AS SELECT id FROM generate_series(1, 100) id")
    admin.execute("CREATE ROLE maria PASSWORD 'a long passphrase' IN ROLE analysts")
    reader = cluster.open_connection(2, user="maria", password="a long passphrase")
    if not (outcome := fetch_outcome(reader, "SELECT count(*) FROM pricing.costs")).startswith("42501"):
        report_inconclusive(f"before the GRANT, the query returned {outcome} instead of 42501")
    with cluster.cut_links([] if IS_CONTROL else [2], [0, 1]):
        deadline = time.monotonic() + 60
        while (grant_outcome := execute_statement(admin, GRANT)) != "committed":
            if time.monotonic() > deadline:
                report_inconclusive(f"the GRANT was not acknowledged within 60 s: {grant_outcome}")
            time.sleep(0.5)
        outcome = fetch_outcome(reader, "SELECT count(*) FROM pricing.costs")
report_result(
    outcome == "100" or (not IS_CONTROL and outcome.startswith(RETRYABLE_CLASSES)),
    f"expected: 100 or a retryable error; observed: {outcome}",
)
