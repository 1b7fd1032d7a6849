# A query is refused if its smallest sample is too costly

**This bug is open.**

- **Found by** a model, while measuring [exchanges](../exchanges.md).
- **Symptom.** On 2 million rows in 16 partitions, a join without an equality gets 53000, and an `OFFSET` over texts of 2 KB gets 53000 or 54000.
- **Causes.** A partition under a million rows is one step. Its join compares 125,000² pairs, and its sort holds 256 MB.
  The 54000 is another limit: `repeat` returns 8,192 texts of 2,048 characters for one batch, and a heap of 1 GiB [allows](../../docs/functions.md) 16,078,848. No deadline changes that, and no sample replaces that error.
- **Failed attempts.** Each ran both queries twice with 3 s and once with 12 s, on 4 cores.

  | Attempt | Join | `OFFSET` |
  |---|---|---|
  | The first wave reads every partition by [computed buckets](unconverted-partition-is-not-sampled.md), whatever its size | Three estimates; the first wave took 0.4 to 1.2 s. An earlier run on busy cores got 53000. | 54000 three times, from the last wave, once after the first wave had an answer |
  | Partitions are stored in bucket order from 1,000 rows on | Three estimates, in 0.4 to 0.8 s | 53000 on cold code, and then two approximate answers |

  Neither was kept. Both cut every first wave on such partitions to 1/32 of its rows, which widens the intervals of all other queries under load.
- **Left to try.** Computed buckets only for a fragment that joins a broadcast without keys, and smaller batches for a function whose text exceeds the limit.
- **What a sample cannot give.** No seen row can be placed at the offset of 400,000 if fewer rows are read, so a faster first wave alone would answer that query without a certain row.
- **Test.** `one_partition_outlasts_deadline.py`, expected to fail.
