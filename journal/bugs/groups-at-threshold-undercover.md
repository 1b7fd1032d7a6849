# A count of groups undercovers if many are exactly at its threshold (open)

- **Found by** a model, while fixing [estimated group keys](estimated-key-has-zero-width.md). The code before that fix has it too.
- **Symptom.** Many of 101 products have exactly 30 rows. At 90% of 32 partitions, the counts of those with and without `count(*) > 30` covered in 271 of 400 intervals, such as `59 [54, 64]` for a true 66. With a threshold of 33, all 400 did.
- **Likely cause,** not confirmed. Sampling noise moves many of the tied groups above the threshold. Replicates start from the estimates, which that noise has already spread to both sides, so they show only a part of the bias.
  The term for thresholds on small groups does not apply, since these groups lack more than one unit.
- **Tried.** Nothing yet. The worst-case bounds would hold, but a rule must select them without widening every threshold count.
- **Test.** `groups_at_threshold_undercover.py`, which is expected to fail.
