# Estimates in a shed burst are far off (open)

- **Found by** a model, testing independently.
- **Symptom.** In a burst of 100 clients on 32 partitions, distinct counts were 12 to 22 times too high in 55 of 55 answers, and totals through a broadcast over 5 times too low in 61 of 62.
  One lone `count(*)` was 0 for 99,873. The bounds were open, and none excluded the true value. There was no control, and no comparison with an earlier commit.
- **Suspected causes.** `SampledValueSets.scaleDistinctCounts` scales an estimate that is already extrapolated. The weight of `BoundedPlan.addUnsampledRows` is lost through a broadcast.
- **Test.** None yet.
