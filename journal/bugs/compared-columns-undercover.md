# Many thresholds in one value did not share the error rate

- **Found by** a model, testing independently.
- **Symptom.** The count of 24 pivoted totals above a target, and their maximum after an unpivot by `CASE`, covered 45% to 62% with 20% of the data.
- **Cause.** Only the operands of one `least` or `greatest` were counted as compared.
- **Fix.** Every distinct threshold, `abs`, `least` or `greatest` on an estimate in one value shares the error rate. The branches of a `CASE` on known values count as groups.
- **Tests.** `compared_columns_undercover`, and `many_estimates.sql` in the sweep.
