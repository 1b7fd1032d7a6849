# With a split key, two references to a DISTINCT ON query read different rows

- **Found by** a model, testing independently.
- **Symptom.** The returned totals summed to 2,898 and a subquery over the same rows to 50.
- **Cause.** `KeyRestriction` pushed its filter through the barrier of one copy.
- **Fix and cost.** See [window-total-ties](window-total-ties.md).
- **Tests.** `RandomTieTest`, and the script `with_split_key_ties.py`.
