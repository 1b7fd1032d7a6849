# After DISCARD, a deleted split key came back once per partition

- **Found by** a model, testing independently.
- **Symptom.** An exact query returned customer 7 four times, and no `DELETE` removed it.
- **Cause.** The reverted partitions kept their copies of a key that was no longer split, and a deletion goes only to the home partition.
- **Fix.** `KeyRepair` merges the copies and their descendants in the home partition. It also rewrites a family that a reverted home partition still spreads over its buckets.
- **Tests.** `RevertedPartitionTest`, and the script `discard_revives_split_key.py`.
- **Cost.** As for [the moved rows](discard-duplicates-moved-rows.md).
