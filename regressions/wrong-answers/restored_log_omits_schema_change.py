"""P1: a restored log is never exact without an acknowledged schema change.

While three of five nodes are down, a view is replaced.
The coordinator is then restored from an earlier copy, and starts with those three nodes.

Expected: no exact answer omits the change.
With the bug, the three nodes confirm the copy, since none of them has seen the change.
--control keeps all nodes running during the change.
"""

from absent_majority import query_restored_copy
from harness import report_result

answer = query_restored_copy(["CREATE OR REPLACE VIEW total AS SELECT 2 * count(*) AS value FROM prices"])
report_result(answer[0] != "exact" or answer[1] == 2, f"the acknowledged value is 2; the answer is {answer}")
