# An aggregate of groups omitted those whose matches were missing

- **Found by** a model, testing independently.
- **Symptom.** The sum and the count of the products' totals over `sales JOIN products` were 0.5 times the truth with half of the data.
- **Cause.** A broadcast's weights apply within a group. A group of placeholders counted as seen but had no estimate, and no other group stood for it.
- **Fix.** Groups by the join key are a sample by that key, so each gets the mean weight of its rows for one further aggregate or window. One that keeps the key needs no weight. Otherwise, if over 2% of the groups of a weighted join are uncertain or lack an estimate, an aggregate or window over them is bounded. The groups themselves are shown as before. Groups that the coordinator forms from weighted rows always count as such.
- **Tests.** `total_of_broadcast_groups_too_low`, `BroadcastWeightTest`, and `SampleKeyTest.hidesATotalThatNoWeightMakesUpFor`.
- **Cost.** Weighted groups take four more aggregates on the nodes, and any others are bounded once more. Summing the joined rows directly still gives an estimate.
