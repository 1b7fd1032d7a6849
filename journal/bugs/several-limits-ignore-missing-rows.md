# Each `LIMIT` of a query ignored the unseen rows by itself

- **Found by** a model, testing independently.
- **Symptom.** The sum of 30 latest prices, each from `ORDER BY ... LIMIT 1`, covered 76% with 1% missing.
- **Cause.** Each limit compared its own risk with the whole error rate. The count of rare events also took one branch of a union, although an aggregate reads them all.
- **Fix.** The limits of a query share the rate, and an aggregate over a union counts the events of every branch.
- **First attempt.** Sharing the rate only in `LimitBounder` changed nothing (381 of 500), because the gather below it had already declared an unseen row too rare to exist.
- **Tests.** `several_limits_ignore_missing_rows`, and `SharedErrorRateTest`.
