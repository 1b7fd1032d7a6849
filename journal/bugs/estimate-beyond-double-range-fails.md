# Estimates beyond the range of a double failed

- **Found by** a model, while fixing [exact sums of huge numerics](sum-of-huge-numerics-fails.md).
- **Symptom.** With partitions missing, a numeric above 1e308 failed with `22003`.
- **Cause.** Bounds are doubles, and their casts and arithmetic have the overflow errors of SQL.
- **Fix.** If a double overflows after a round that lacks data, the answer is one `possibly_missing` row of NULLs with its label. It claims nothing, whatever operator overflowed.
  A query whose own cast to a double fails on the coordinator gets that answer too, and its error only when it is exact.
- **Also fixed.** Arithmetic on a sum of doubles that includes `Infinity` failed, and so did a comparison with a subquery above 1e308 on a healthy cluster.
  Bounds of doubles above 2⁵¹¹ now move outward before arithmetic, and the range of a broadcast is encoded without a cast (`BoundEdgeCaseTest`).
- **Rejected.** Saturating every conversion: it must round each end outward, but equal ends are how a certain value is recognized.
  NULL with open bounds for a group whose seen value overflows: 7 of 13 such queries still failed, in percentiles, windows, limits and formulas, and `coalesce` would show the NULL as 0.
- **Tests.** `estimate_beyond_double_range_fails.py`, `EstimateErrorTest`.
