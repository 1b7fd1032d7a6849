# NOT EXISTS was too high over a small broadcast of partly read partitions

- **Found by** a model, in a sweep of broadcast joins on sampled buckets.
- **Symptom.** A count of rows without a match averaged 1.27 times the truth with half of the buckets.
- **Cause.** The unmatched rows of the buckets that have a broadcast row stood for all. If a row's key exists and only a further condition fails, that key itself puts its bucket among them.
- **Fix.** Such a join shows only bounds, unless 95% of the counted buckets have a row. That limits the bias to about 5%.
- **Tests.** `BroadcastWeightTest.hidesUnmatchedRowsIfSeenBucketsAreNotRandom`.
- **Cost.** Those outer and anti joins have no estimate if the broadcast has under about three keys per bucket, and no partition was read whole.
