# A join on a column of an earlier broadcast was not scaled

- **Found by** a model, testing independently.
- **Symptom.** A sum over `sales JOIN products JOIN suppliers`, all partitioned, was 0.50 times the truth with half of the data.
- **Cause.** The second join reads a column that placeholders lack, so it took the general path, which has no weights. Its type still said that it had them.
- **Fix.** The weighted join now reads the estimates of uncertain columns, so the bounder and the type check have one condition. A row with an unknown key may match any right row.
- **First attempt.** Adding weights on the general path served only inner joins, paired each placeholder with every right row, and left the bounds open.
- **Tests.** `chained_broadcast_join_too_low`, `BroadcastWeightTest`, and cases in `SampleKeyTest`.
