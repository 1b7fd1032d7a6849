# A recursion read other rows of a LIMIT subquery than the enclosing query

- **Found by** a model, testing independently.
- **Symptom.** Orders were missing from their own recursion, in 28 of 30 runs.
- **Cause.** The steps of a recursion are planned as separate queries. `QueryPlan.sharedDependences` now tells the planner to break ties in all of them, by all columns.
- **Fix and cost.** See [window-total-ties](window-total-ties.md).
- **Tests.** `RepeatedSubplanTest`, and the script `recursion_limit_ties.py`.
