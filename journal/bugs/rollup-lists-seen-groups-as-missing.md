# ROLLUP listed each seen group again as possibly missing

- **Found by** a model, testing independently.
- **Symptom.** Beside its `present` row, a quarter was `possibly_missing` with the bounds 0 to 38, for a true 36,113. Over a broadcast join, a group of placeholders had a NULL key, like a second total.
- **Cause.** The candidates were the product of each key's values with the grouping sets, which has impossible pairs such as a quarter in the total's set. And the outer join to the list of sets made the columns of every unestimated match NULL.
- **Fix.** A candidate must agree with one grouping set. In an outer join, only the row that stands for an unmatched left row gets NULLs, and the groups of a grouping set always keep their keys.
- **Tests.** `rollup_lists_seen_groups_as_missing`, `SampleKeyTest.listsEachGroupOfARollupOnce` and `BroadcastWeightTest.namesTheGroupsOfARollupIfAllMatchesAreMissing`.
