# An aggregate of groups omitted those whose matches were missing

- **Found by** a model, testing independently.
- **Symptom.** The sum and the count of the products' totals over `sales JOIN products` were 0.5 times the truth with half of the data.
- **Cause.** A broadcast's weights apply within a group. A group of placeholders counted as seen but had no estimate, and no other group stood for it.
- **Fix.** If over 2% of the groups of a weighted join are uncertain or lack an estimate, an aggregate or window over them is bounded. The groups themselves are shown as before.
- **Tests.** `total_of_broadcast_groups_too_low`, and `SampleKeyTest.hidesATotalThatNoWeightMakesUpFor`.
- **Cost.** Such a query bounds its groups once more. Summing the joined rows directly still gives an estimate.
