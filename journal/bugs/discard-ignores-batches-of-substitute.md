# `DISCARD` emptied a partition whose every batch was on a running node

- **Found by** a model, testing independently.
- **Symptom.** One replica failed before the first load, and the other after 50 batches. Both were decommissioned. The partitions stayed `unavailable`, and after `DISCARD` the count was 2,588 instead of 5,000.
- **Cause.** A move needed a replica as its source, and `LossAssessor` looked for the next delta only after a replica's content. Neither knew that the first delta applies to the empty partition.
- **Fix.** `DISCARD` takes the empty content as a base, for pending deltas and for a backlog. A move starts without a source if the partition is empty, was empty before a delta with a reachable holder, or is in the backup that is being restored.
- **A wrong first version** also moved partitions whose replicas had only been down for the grace period. `lostSubstituteIsReplacedWhileTheReplicasAreDown` expects those to wait, like any other partition, so one replica must be decommissioned.
- **Tests.** `LastCopyTest`, with 5 and 50 batches, and the script `discard_ignores_batches_of_substitute.py`.
- **Cost.** None.
