# Estimates in a shed burst were far off (fixed in part)

- **Found by** a model, testing independently.
- **Symptom.** In a burst of 100 clients on 32 partitions, distinct counts were 12 to 22 times too high in 55 of 55 answers, and totals through a broadcast over 5 times too low in 61 of 62.
  One lone `count(*)` was 0 for 99,873, which P5 forbids. The bounds were open, and none excluded the true value.

| Cause | Fix | Without a cluster, on 32 partitions |
|---|---|---|
| An urgent answer has only hard bounds, and `Certainty.dropProofs` also cleared the flag of an unseen value. | It keeps the flag. | 0 became NULL. |
| The smallest sample was one unit, in which every value is a singleton, so Chao and Lin's estimate scaled them all. The suspected `SampledValueSets.scaleDistinctCounts` was correct. | With one unit, the estimate follows from the rows per seen value. | 228,698 became 10,020, for 10,000. |
| A broadcast dropped the weight of a group sample. | `JoinBounder` weights the matches, in each total that has an unjoined row. A total of one join key lacks no match. | 176 became 179,847, for 198,589. |

- **Test.** `SmallestSampleTest`. The burst itself was not repeated.
- **Cost.** Such a join aggregates a few more columns. No bound is narrower.
- **Still open, within valid bounds.** Against a broadcast group sample, unmatched rows are too high, because the nodes cannot tell an unsampled key from an absent one. Matches are not weighted unless the
  groups are unique in the join keys. A distinct count from one unit is still too high if the largest customer, or the error of a small value sample, can explain all repetitions.
  Without the allowance for that error, unique values were estimated as 576 for 10,810.
  `SmallestSampleTest.reproducesAKnownBias` has an expected failure for each: 399,349 for 39,000 unmatched rows, 133 for 397,351 matches, and 170,400 for 30,000 values.
- **Later.** [Types](../estimate-types.md) closed those three, and replaced the weights of a group sample and the estimate from one unit: such values have only bounds.
