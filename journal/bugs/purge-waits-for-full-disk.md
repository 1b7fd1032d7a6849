# A purge never ends while a node is out of disk

**Found by** a model, testing independently.

**Cause.** `PurgeRunner` waited without limit for the release of the staged deltas, which a node that cannot write never applies.

**Fix.** It fails with `55000` and names the nodes that report a write failure. For any other cause it fails after 15 minutes in which the count of pending deltas and moves has not fallen. A fixed timeout would refuse a purge during a long but healthy rebalancing.

**Test.** `regressions/crashes/purge_waits_for_full_disk.py`. The timeout of 15 minutes has no test.
