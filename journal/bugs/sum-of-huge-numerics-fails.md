# Aggregates of huge numerics failed

- **Found by** a model, reviewing a test from which such a value had been removed.
- **Symptom.** `sum`, `avg` and `stddev` of numerics failed with `22003` on a healthy cluster. PostgreSQL answers.
- **Cause.** Nodes compute the moments of every total in doubles, in case a partition is missing. Only floating-point totals were clamped first.
  So the cast failed above 1e308 and, which the report had missed, the square above 1e154.
- **Fix.** `SATURATED_DOUBLE` converts a numeric total, and makes it infinite above 1e100, which opens the sampled interval. It shares the kernels of the cast.
- **Also found.** A grouped sum of doubles near 1e300 failed with `XX000` under sampling: the squares of its covariate overflowed, and the degrees of freedom were NaN. They are now 0.
- **Rejected.** Saturating every conversion for bounds. Equal infinite ends would read as a proof. See [the remainder](estimate-beyond-double-range-fails.md).
- **Tests.** `sum_of_huge_numerics_fails.py`, `EstimateErrorTest`, and `HeavyQueryGenerator`, which has its numeric of 900 digits again.
