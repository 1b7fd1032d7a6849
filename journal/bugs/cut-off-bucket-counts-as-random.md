# An abandoned bucket counted as missing at random

- **Found by** a model, testing independently.
- **Symptom.** A self-join showed 19.8 million ± 0.3% for a true 473 million, with the notice "1 late while running".
- **Cause.** `PartitionSample` removed every partly read partition from the cut-off ones, because buckets are read in a random order. That holds for the buckets that never started, and not for one that was abandoned because it was slow.
  A node also stopped reporting a costly partition once it had executed, although its result could still fail to arrive.
- **Fix.** The abandoned bucket gets the allowances of a cut-off partition, at the size of one bucket. The buckets that never started are as often costly. A node reports a costly partition until the query ends.
- **First attempt.** Treating the whole remainder of the partition as cut off made intervals 11.2 times the true error when each of eight partitions had abandoned a bucket. With one bucket each it was 6.7, and the final rule gives 8.7.
  Letting an unread partition stand for the unstarted buckets of the others gave 6.0 instead of under 2.2, so partitions and buckets are extrapolated separately.
- **Changed test.** `IncompleteUnitTest.estimatesFromPartlyReadPartitions` labeled all eight partitions as cut off, and required the narrow width that this bug gave. Its fixture now labels only the unread one, as the dispatcher does. Its limit is unchanged, and `estimatesIfEveryPartitionAbandonsABucket` keeps the old labels, with the width that they now need.
- **Tests.** `cut_off_bucket_counts_as_random`, and `IncompleteUnitTest.allowsForTheLargestCustomerOfAnAbandonedBucket`. No test has the result that does not arrive.
- **Later fixes.** [A short step](short-steps-count-as-random.md), and [several buckets of one partition](several-abandoned-buckets-count-as-one.md).
