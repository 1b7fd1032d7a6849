# A pair with full disks could not be decommissioned

- **Found by** a model, testing independently.
- **Symptom.** After one batch on substitutes, the pair's partitions stayed unavailable, and no move started.
- **Cause.** A move needed a source at the latest version, although a target accepts any copy that pending deltas complete.
- **Fix.** A reachable replica that cannot write is a source too. Other lagging replicas are not: if their next delta is lost, the move would use up its target's capacity for good.
- **Tests.** `LastCopyTest`, and the script `full_pair_cannot_be_decommissioned.py`.
