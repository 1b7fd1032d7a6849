# Estimates beyond the range of a double fail (open)

- **Found by** a model, while fixing [exact sums of huge numerics](sum-of-huge-numerics-fails.md).
- **Symptom.** With partitions missing, a numeric above 1e308, or arithmetic on a sum that includes `Infinity`, fails with `22003`.
  So does a comparison with a subquery's average above 1e308 on a healthy cluster.
- **Cause.** Bounds are doubles, and their casts and arithmetic have the overflow errors of SQL.
- **Why it is open.** Saturation must round each end outward, and equal ends are also how a certain value is recognized. The error loses nothing; a false proof would be worse.
- **Test.** `estimate_beyond_double_range_fails.py`, which fails.
