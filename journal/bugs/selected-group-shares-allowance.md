# A group that a later operator selected kept the allowance of one among all groups

- **Found by** a model, testing independently.
- **Symptom.** One product's total, selected after the grouping by a join, a subquery or a filter above a window, covered about 50%.
- **Cause.** The risk of an unseen customer is divided among the G groups, which is right only if all are listed or added up. Only `LIMIT` and weighted sums lowered G.
- **Fix.** G is 1 under every operator that can single out a group.
- **Cost.** Above 1.6% missing, that also widens groups that are joined to a dimension only for their names. Counting the groups that survive would be narrower, but needs a pass over the plan before the estimates exist.
- **Tests.** `selected_group_shares_allowance`, and `SharedErrorRateTest`.
