# A `cp -r` copy from before the upgrade was not detected

- **Found by** a model, testing independently. It is a gap in [the fix for a stale node's confirmation](stale-node-confirms-restored-log.md).
- **Symptom.** A coordinator's directory of format 2 is copied with `cp -r`. After the upgrade, node 0 of two fails, a node is added, and 200 rows are acknowledged. Started from the copy with only node 0, `count(*)` is an exact 0.
- **Cause.** Formats 1 and 2 have no `verified` file, so `CopyDetector` recognizes a copy only by preserved modification times. One node of two then confirms the log.
- **Considered, not implemented.** Treating every directory of an earlier format as a copy: an upgrade would need every node. Inferring a copy from nearly equal change times: a threshold would misjudge slow copies and short-lived clusters.
- **Fix.** [Recorded witnesses](../witnesses.md) replaced the detection.
- **Test.** `pre_upgrade_copy_is_not_detected.py`.
