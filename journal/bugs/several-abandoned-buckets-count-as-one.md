# Several abandoned buckets of one partition counted as one

- **Found by** the sweep `assumptions`, which a model wrote.
- **Symptom.** Three costly customers in 8 large partitions were cut off. With 99.5% of the buckets, a sum by category covered 90% in 1,000 draws.
- **Cause.** A result named the partitions with an abandoned bucket, but not how many they had. Each got the allowance of one customer.
- **Fix.** One sampling unit of the partition carries that count, and every allowance is per abandoned step. The message `SamplingUnit` has one more component.
- **Tests.** `IncompleteUnitTest.allowsForEachAbandonedBucketOfAPartition`, `FullDepthSimulationTest.countsEachAbandonedBucket`, and `costly_buckets.sql` in the sweep.
