# A pause that ended between two rounds halved a join's estimate

- **Found by** a model, testing independently.
- **Symptom.** Refunds joined to their orders summed to 37,843 for a true 72,293, if only the broadcast's round lacked partitions.
- **Cause.** A pair of one customer has the weight 1, which is right only if the broadcast has every unit of the join's round. The weights are fixed before that round runs.
- **Fix.** The nodes count such pairs in each group. The coordinator compares the buckets of the rounds, and shows only the bounds where the pairs bias the group by over 5%. Joins of unrelated keys keep their estimates.
- **Rejected.** Asking only the broadcast's partitions would discard data that narrows the bounds.
- **Tests.** `pause_between_rounds_halves_estimate`, and `SampleKeyTest.hidesPairsOfOneFamilyIfOnlyTheBroadcastLacksPartitions`.
- **Cost.** Two more sums per grouping over an incomplete broadcast.
