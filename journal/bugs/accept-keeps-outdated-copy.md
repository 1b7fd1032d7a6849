# ACCEPT PARTITIONS deleted current rows and kept their outdated copies

- **Found by** a model, testing independently.
- **Symptom.** After a `DISCARD` whose coordinator crashed before the key repair, 8,050 of 26,950 updated rows of healthy partitions returned to their old values.
- **Cause.** `ACCEPT` ordered all partitions that had ever been discarded by index, and the repair took that for the age of their content.
- **Fix.** The discard records the version of each surviving content. Both statements order the incomplete partitions by discard and by that version, and treat complete ones as healthy.
  The version now comes from the assessment that chose the survivor; a second request to a node that had just restarted could yield 0.
- **Tests.** The script `accept_keeps_outdated_copy.py`, and `PartitionDiscarderTest`.
- **Cost.** One field in the log and the snapshot.
