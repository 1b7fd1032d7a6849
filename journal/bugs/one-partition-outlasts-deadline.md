# A query is refused if its smallest sample is too costly

**This bug is open.**

- **Found by** a model, while measuring [exchanges](../exchanges.md).
- **Symptom.** On 2 million rows in 16 partitions, a join without an equality gets 53000, and an `OFFSET` over texts of 2 KB gets 53000 or 54000.
- **Cause.** A partition under a million rows is one step. Its join compares 125,000² pairs, and its sort holds 256 MB.
- **Failed attempt.** The first wave read every partition by [computed buckets](unconverted-partition-is-not-sampled.md), whatever its size. In one run on 4 busy cores, the join still got 53000 and the `OFFSET` 54000;
  why was not analyzed. The change would also cut every first wave on such partitions to 1/32 of its rows.
- **What a sample cannot give.** No seen row can be placed at the offset of 400,000 if fewer rows are read, so a faster first wave alone would answer that query without a certain row.
- **Test.** `one_partition_outlasts_deadline.py`, expected to fail.
