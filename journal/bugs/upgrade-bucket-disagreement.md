# A split in a pending batch of format 1 left its children in one bucket

- **Found by** a model, testing independently.
- **Symptom.** A node that missed a splitting batch under format 1, and applied it after the upgrade, gave intervals of which none covered the truth.
- **Cause.** Split keys of format 1 are inferred from root rows outside their home partition. That looked only at stored rows, and only until
  the partition had recorded its keys, so it missed the copies in a pending delta. Bounds from a replica that had spread the children did not hold here.
- **Fix.** `DeltaSet` infers the keys of a format 1 delta from its own root rows.
- **Not repaired.** A replica on which a release of format 2 already applied such a delta keeps those buckets until the key's next child
  arrives there. Replacing that node's disk corrects it at once.
- **Tests.** `ConversionTest`, and the script `upgrade_bucket_disagreement.py`.
- **Cost.** None for later formats.
