# A variance over a broadcast join was negative

- **Found by** a model, testing independently.
- **Symptom.** With 90% of the data, the variance of prices over `sales JOIN products` was −173 for a true 34, in a `present` row.
- **Cause.** Each weighted total was rounded and limited to its own bounds, so the count and the sums had different scales. A variance is a small difference of their products.
- **Fix.** Each formula of such totals has an estimate of its own, from unrounded sums with the same weights and the same covariate.
- **Went wrong.** After an outer join the variance was still 35% too low, because the manifest limited the weighted count to the table's row count. Those sums are now exempt.
- **Tests.** `broadcast_variance_is_negative`, and `BroadcastWeightTest.estimatesSpreadFromEquallyScaledTotals`.
- **Cost.** Up to four more sums on the nodes for each total of a formula, if a broadcast is incomplete. The bounds are as wide as before.
