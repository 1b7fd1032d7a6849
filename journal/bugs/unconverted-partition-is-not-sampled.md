# A partition that awaited its conversion could not be sampled

- **Found by** reading the manual; a model reproduced it by making the conversion fail.
- **Symptom.** Between an upgrade from format 1 and the conversion, a query that could not read one whole partition by its deadline failed with `53000`, "2 late while running".
- **Cause.** Such a partition was one step of the scheduler, since its rows are not in bucket order. So was one that had just grown to a million rows.
- **Fix.** A first wave reads it by bucket. Each scan computes the buckets of its rows with the conversion's own code, and keeps those of the step. Lookups read the whole partition, as they do in bucket order.
- **Tests.** `unconverted_partition_is_not_sampled.py`, `ConversionTest.computesTheBucketsThatTheConversionAssigns`, `RandomPlanTest.dividesUnconvertedPartitionsIntoBuckets` and `LocalAttemptTest`.
  In an experiment that read every partition of every query this way, `SqlLogicTest` and 40 queries for each case of `RandomQueryTest` passed.
- **Cost.** Each step hashes all keys of the scanned tables, so the last wave still reads whole partitions, and the answer may have only the first wave's 1/32 of the buckets.
  A partition whose keys cannot be hashed once within the deadline has no sample until it is converted.
