"""P1: a restored log is never exact without an acknowledged schema change.

While three of five nodes are down, a view is replaced. If that ends with 08007, one of the three runs while the statement is
repeated, which must then be acknowledged. The coordinator is then restored from an earlier copy, and starts with those three nodes.

Expected: no exact answer omits the change.
With the bug, the first statement is acknowledged, and the three nodes confirm the copy, since none of them has seen the change.
--control keeps all nodes running during the change.
"""

import psycopg
from absent_majority import query_restored_copy
from harness import IS_CONTROL, Cluster, report_result

REPLACE_VIEW = "CREATE OR REPLACE VIEW total AS SELECT 2 * count(*) AS value FROM prices"


def replace_view(cluster: Cluster, connection: psycopg.Connection) -> None:
    try:
        connection.execute(REPLACE_VIEW)
    except psycopg.errors.TransactionResolutionUnknown:
        if IS_CONTROL:
            raise
        cluster.start_process(cluster.list_processes("node")[0])
        connection.execute(REPLACE_VIEW)
        cluster.kill_process(cluster.list_processes("node")[0])


answer = query_restored_copy(replace_view)
report_result(answer[0] != "exact" or answer[1] == 2, f"the acknowledged value is 2; the answer is {answer}")
