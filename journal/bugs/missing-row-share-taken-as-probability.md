# The missing share of the rows was taken as the probability that a key is missing

- **Found by** a model, testing independently.
- **Symptom.** With five large stores, four outlets and 20% of the partitions down, a sum over the outlets covered 76% to 83%.
- **Cause.** If only outlets were missing, the share of the rows was 0.2%, so the total counted as likely complete. But each key is missing with the share of the buckets.
- **Fix.** `UnitWeights.getMissingShare` is the larger of the two. Weights and replicates keep the share by size.
- **Test.** `missing_row_share_taken_as_probability`.
