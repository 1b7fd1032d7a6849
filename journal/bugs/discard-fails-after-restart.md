# DISCARD got 40001 just after the surviving node started

- **Found by** `RevertedPartitionTest`, which failed once in a full test run.
- **Symptom.** "the rows to delete or replace cannot be read: no live replica of partition 0 is current", from the first `DISCARD` after node 0 had restarted.
- **Cause.** A discard measures the split keys' rows that it replaces on the node that has the surviving rows, which needs the staged deltas. If that node
  was slow or not yet counted as up, substitutes took them, and it refused. Loads and the key repair then stage again; the discard did not.
- **Fix.** The discard starts over after a refusal, within its 50 attempts.
- **Test.** `PartitionDiscarderTest.discardStagesAgainIfTheSurvivingNodeMissedItsDeltas` makes that node refuse one transfer. Without the fix it fails with the
  message above, which confirms the cause. `RevertedPartitionTest` meets the race only by chance.
