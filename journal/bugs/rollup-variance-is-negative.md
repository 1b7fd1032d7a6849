# A variance under ROLLUP was negative

- **Found by** a model, while it looked for other triggers of [the broadcast's variance](broadcast-variance-is-negative.md).
- **Symptom.** With 90% of one table, `var_samp(quantity) ... GROUP BY ROLLUP (day)` was −8.2 for a true 7.0, in a `present` row.
- **Cause.** An outer join, such as that to the list of grouping sets, dropped the estimates of formulas. The variance was then computed from a count that was rounded to an integer. If two aggregates shared their count, the formula also read a copy of it, and so was not recognized.
- **Fix.** A matched row keeps the estimates of its formulas, and a certain match their intervals too. The planner makes projections read the count itself.
- **Tests.** `BroadcastWeightTest.estimatesSpreadFromEquallyScaledTotals`.
- **Cost.** None. The intervals of means and variances under `ROLLUP` and `CUBE` are narrower.
