# Two references to a LIMIT of a sorted view read different rows

- **Found by** a model, testing independently.
- **Symptom.** The returned totals did not sum to a subquery over the same `WITH` query, in 27 of 30 runs.
- **Cause.** `OrderInheritance` added the sort keys to one copy, so the copies were no longer equal and got no barrier.
- **Fix and cost.** See [window-total-ties](window-total-ties.md).
- **Tests.** `RandomTieTest`, and the script `with_limit_ties.py`.
