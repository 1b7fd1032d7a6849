# An exchange evaluated a `DISTINCT` argument for rows that its `FILTER` rejects

- **Found by** a model, testing independently.
- **Symptom.** `count(DISTINCT amount / quantity) FILTER (WHERE quantity <> 0)` failed with `22012` once its input was large enough for an exchange.
- **Cause.** `AggregateShuffler` hashed the bare argument. Two other classes each had their own guard for it.
- **Fix.** All three use `Expressions.createGuardedValue`. The exchange hashes the argument of a row that any of the filters accepts.
- **Cost.** The rejected rows of a group go to one range, as NULL arguments do.
- **Test.** `exchange_ignores_distinct_filter.py`.
