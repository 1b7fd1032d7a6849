# Repeating an interrupted restore says "Start a new cluster"

**Found by** a model, testing independently.

**Cause.** A repeat was recognized only while the restore was in progress. If the nodes had finished meanwhile, the cluster just looked used.

**Fix.** The command also succeeds if the cluster has exactly the tables, views and content ids of the backup. I first meant to record the backup's name in the state, but an operator who restores again to undo a later mistake would then be told that it worked. The cluster that wrote the backup is still refused.

**Test.** `regressions/operations/repeated_restore_is_refused.py`.
