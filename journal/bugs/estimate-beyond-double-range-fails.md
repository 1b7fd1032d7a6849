# Estimates beyond the range of a double fail (open)

- **Found by** a model, while fixing [exact sums of huge numerics](sum-of-huge-numerics-fails.md).
- **Symptom.** With partitions missing, a numeric above 1e308 fails with `22003`.
- **Cause.** Bounds are doubles, and their casts and arithmetic have the overflow errors of SQL.
- **Fixed in part.** Arithmetic on a sum of doubles that includes `Infinity` failed too, and so did a comparison with a subquery above 1e308 on a healthy cluster.
  Bounds of doubles above 2⁵¹¹ now move outward before arithmetic, and the range of a broadcast is encoded without a cast (`BoundEdgeCaseTest`).
- **Why it is open.** Saturation must round each end outward, and equal ends are also how a certain value is recognized. The error loses nothing; a false proof would be worse.
- **Rejected.** NULL with open bounds for a group whose seen value overflows. That would satisfy the script, but 7 of 13 such queries still failed, in percentiles, windows, limits and formulas, and `coalesce` would show the NULL as 0.
- **Test.** `estimate_beyond_double_range_fails.py`, which fails.
