# An outer join listed a row twice

Found by a model, testing independently.

When the rounds of a query lacked different partitions, `stores LEFT JOIN (aggregate)` listed a store with its match, and again as an
`uncertain` row without one. The matches and the unmatched rows are separate rounds, and only the first had seen the match.

Partial results are merged, so a round cannot be cut back to the partitions of another. The planner now passes on a key of the result,
and `RepeatedRows` keeps one row per key. A result without a key among its columns still has the `uncertain` copy.

Test: `CertainClaimTest`. Cost: a hash table of the keys of an answer that has uncertain rows.
