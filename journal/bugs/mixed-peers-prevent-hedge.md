# A stalled write job was not hedged if its partitions had different peers

- **Found by** a model that tested the fix of [hanging-disk-blocks-large-write](hanging-disk-blocks-large-write.md).
- **Symptom.** A large `INSERT ... SELECT` hung with one node's disk, if the two other nodes were paused when it began.
- **Cause.** Jobs were grouped by their live peers. With none, a job got all of its node's partitions, which no other node has.
- **Fix.** The partitions of a job also share the replicas that are down.
- **Test.** `mixed_peers_prevent_hedge`.
