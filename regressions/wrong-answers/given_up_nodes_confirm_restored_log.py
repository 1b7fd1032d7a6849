"""P1, P4: a restored log is never exact without an acknowledged batch, also after ACCEPT METADATA.

While three of five nodes are down, the operator runs ACCEPT METADATA, which must name them, and a batch is acknowledged.
The coordinator is then restored from an earlier copy, and starts with those three nodes.

Expected: the notice, and no exact answer that omits the batch.
With the bug, the three nodes confirm the copy, since none of them has seen the change.
--control keeps all nodes running during the change.
"""

import psycopg
from absent_majority import query_restored_copy
from harness import IS_CONTROL, Cluster, report_result


def accept_and_insert(_cluster: Cluster, connection: psycopg.Connection) -> None:
    notices: list[str] = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary or ""))
    connection.execute("ACCEPT METADATA")
    connection.execute("INSERT INTO prices VALUES (2)")
    if not IS_CONTROL and not any("nodes [0, 1, 2]" in notice and "erase their disks" in notice for notice in notices):
        report_result(False, f"no notice names the disks to erase: {notices}")


answer = query_restored_copy(accept_and_insert)
report_result(answer[0] != "exact" or answer[1] == 2, f"the acknowledged value is 2; the answer is {answer}")
