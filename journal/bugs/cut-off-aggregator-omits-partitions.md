# An aggregator that was cut off from some nodes omitted their partitions

- **Found by** a model, testing independently.
- **Symptom.** With one node cut off from one other pair, 45% of the exact queries failed with "partitions down", for as long as the cut lasted.
- **Cause.** `TreeDispatch` believed an aggregator's report that a partition was unavailable. The heartbeats replace only an aggregator that lacks most of its cell.
- **Fix.** `DisputedPartitions` pings each replica that the aggregator reports as down, and polls it directly if it answers. A replica that refused the partition is not asked again.
- **Tests.** `CutOffAggregatorTest`, and the script `cut_off_aggregator_omits_partitions.py`.
- **Cost.** The first query that finds a pair really down waits about 140 ms longer, for the coordinator's own ping. During a cut, the coordinator merges one more result for each disputed node.
