# A partition with a backlog could not be rebuilt from its backup, or from a full disk

- **Found by** a model, testing independently.
- **Symptom.** A node was down during `RESTORE` and for 60 batches, and its partner's disk was lost. The partitions stayed `unavailable`, although the backup and every batch existed. A replica on a full disk was refused likewise.
- **Cause.** `PartitionCopier` accepted only content from which the pending deltas lead to the latest version. The backlog precedes those.
- **Fix.** Once no peer has supplied a current copy, a node accepts any content of the backlog that is newer than its own, and replays the rest. An empty replica accepts a backup with the backlog's first content at once,
  since a refusal would let `DISCARD` count the restore as failed.
- **Tests.** `BacklogTest`, and the script `restored_partition_ignores_backlog.py`. `partitionIsLostOnlyWithoutTheNextDeltaOfItsBacklog` relied on this bug to keep a partition unavailable, and now fills the other replica's disk too.
- **Cost.** A node that missed a restore and more than 32 batches reads the backup before it copies the partition from a peer.
