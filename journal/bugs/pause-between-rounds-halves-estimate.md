# A pause that ended between two rounds halved a join's estimate

- **Found by** a model, testing independently.
- **Symptom.** Refunds joined to their orders summed to 37,843 for a true 72,293, if only the broadcast's round lacked partitions.
- **Cause.** A pair of one customer has the weight 1, which is right only if the broadcast has every unit of the join's round. The weights are fixed before that round runs.
- **Fix.** The nodes sum such pairs separately, and the coordinator scales that sum by the buckets that only the join's round has. An unmatched row whose own partition the broadcast lacks has the weight 0; with 1, `NOT EXISTS` was too high. Where no single ratio holds, and the pairs may bias a total by over 5%, only its bounds are shown.
- **Went wrong.** The first fix hid all such totals. Then the separate sum, which has few contributors in a join of unrelated keys, made every conditional total look unsupported.
- **Rejected.** Asking only the broadcast's partitions would discard data that narrows the bounds.
- **Tests.** `pause_between_rounds_halves_estimate`, `BroadcastWeightTest`, and `SampleKeyTest.scalesPairsOfOneFamilyIfOnlyTheBroadcastLacksPartitions`.
- **Cost.** One more sum per total over an incomplete broadcast, or two over several.
