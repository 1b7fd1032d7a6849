# Testing certain claims

The coverage sweep judges rates, on a narrow set of plans and on data that was never updated. It missed false proofs on ordinary
queries. `CertainClaimTest` instead fails on one counterexample.

It generates outer joins to subqueries with constants, empty tables, conditions in `ON`, `DISTINCT ON` and ranks, scalar subqueries on
the distribution key, keys of mixed types, intervals of months and NaN. The data has split keys, and huge values that were replaced or
deleted. A third of the draws lack other partitions in each round. Half of the draws mark the missing partitions as cut off, which gives
the manifest's bounds, so every interval of those must cover.

Before the fixes, 94 of the 600 queries of its first version failed: 33 with an unseen group as 0, 20 with a false manifest bound, 19 with a
false zero width, 15 with an error and 2 without the flag. The in-process warehouse had hidden the cancellation of sums, because it replaced
all statistics by measured ones where a cluster replaces only the family bounds.

Longer runs found more:

| Find | Fix |
|---|---|
| `coalesce(n, 0)` over an outer join to groups per customer was `0 [0, 0]` for unseen groups. | [`NullExtension`](bugs/outer-join-unseen-zero.md) |
| A count over a union with an empty replicated table was 0. | [Empty totals are not seen rows](bugs/split-key-count-zero.md) |
| A named unseen group had zero width although its value may be NULL. | Its bounds get a width. |
| Subtracting a column with a NaN gave a finite upper bound. | [It is open](bugs/nan-maximum-interval.md) |
| A row of an outer join was listed twice. | [`RepeatedRows`](bugs/outer-join-repeated-row.md) |
