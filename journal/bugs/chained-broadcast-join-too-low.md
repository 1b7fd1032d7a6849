# A join on a column of an earlier broadcast was not scaled

- **Found by** a model, testing independently.
- **Symptom.** A sum over `sales JOIN products JOIN suppliers`, all partitioned, was 0.50 times the truth with half of the data.
- **Cause.** The second join reads a column that placeholders lack, so it took the general path, which has no weights. Its type still said that it had them.
- **Fix.** An inner join gets its weights on that path too. Any other such join is bounded.
- **Tests.** `chained_broadcast_join_too_low`, and cases in `SampleKeyTest`.
