# A wiped node confirms a restored coordinator's log

**Open.** Found by a model, testing [the fix for restored majorities](k4-restored-majority-is-exact.md). Release 0.2.0 has it too.

**How it shows.** Two nodes acknowledge 200 rows. The coordinator starts from an earlier copy, one node with an empty directory, and the other is down. The answer is `exact`, with a count of 0.

**Cause.** `RollbackDetector` does not count an empty node as a witness. But `NodeSynchronizer` gives that node an assignment from the untrusted log, and its next report then confirms the log with the log's own version.

**Not yet tried.** Withholding assignments from empty nodes until the log is trusted. That must leave a way out when half of the disks are wiped and the coordinators have restarted.

**Test.** `regressions/wrong-answers/wiped_node_confirms_restored_log.py`, expected to fail.
