# An extreme of a huge expression had zero width at a wrong value

- **Found by** a model, testing independently.
- **Symptom.** `max(4e18 + id) - min(4e18 + id)` on `bigint` was `1995 [1995, 1995]` for a true 1,998, in most answers at 50%.
- **Cause.** Bounds are doubles, and equal bounds count as a proof. Above 2⁵³ they were equal for different values, and subtracting the large part again left a false point of ordinary size.
  [The fix for sums](large-sum-has-zero-width.md) separated the ends only there. A test written for the cause showed the same for filter constants, `CASE`, `UNION ALL`, percentiles,
  second-level sums and extremes, numerics with 20 decimals or near 1e-900, and timestamps in the year 6000.
- **The same mistake with ordinary prices.** As doubles, `0.3 * 3 < 0.9`. So `HAVING max(price) * 3 >= 0.9` dropped a true row with `_groups_possibly_missing = false`.
- **Fix.** `RoundingErrors` widens such bounds by a few units in the last place before arithmetic or a comparison reads them, and wherever values that may differ are merged.
  At a threshold, a bound also includes the nearest value of its type. Proven values stay points, and are still compared in their own type.
- **Rejected.** Widening every encoding would be shorter, but a certain 19-digit key would make its row `uncertain`.
- **Test.** The script, and `RoundedValueClaimTest`, of which 12 of 13 cases failed before.
- **Cost.** A second-level sum or a percentile above 2⁵² units no longer has zero width in an approximate answer. Plans have a few more expressions; their time was not measured.
