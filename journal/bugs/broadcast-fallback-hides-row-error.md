# A sample hid the limit error of a single row

- **Found by** a model, testing the fix of [an oversized broadcast](oversized-broadcast-is-refused.md), which caused it.
- **Symptom.** If one row exceeded the limit of `generate_series` or `repeat` in a query with a broadcast, the answer was an estimate from 1 of 64 partitions instead of `54000`.
- **Cause.** The fallback was selected by the SQLSTATE, which errors of single values share with those of memory and broadcast size.
- **Fix.** `SizeErrors` identifies the latter by their hint, which RPC preserves. Only they start the smallest sample or get the hint about broadcasts.
- **Tests.** `BroadcastLimitTest.reportsTheLimitErrorOfASingleRow`, `PlanThreadsTest`, and the script `broadcast_fallback_hides_row_error.py`.
- **Not changed.** `RoundScheduler.executeInTime` also uses a sample after any `54000`. It was not checked whether the error of a single value can arise there.
