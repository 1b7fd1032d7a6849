# Unseen groups were 0 under an outer join

Found by a model, testing independently.

`sum(coalesce(amount, 0))` by product, over `products LEFT JOIN lines`, was 0 for each product of which no line was seen.

Such a join is the union of an inner and an anti join. An unmatched row of the latter is uncertain, but its 0 counted as a seen value.
The 0 of an uncertain row now does not.

`CertainClaimTest` found the same without an aggregate above the join: `coalesce(n, 0)` over a joined subquery with groups per customer
was `0 [0, 0]`. `NullExtension` now marks the NULLs of an uncertain unmatched row as unseen values.

Tests: `outer_join_unseen_zero.py` and `CertainClaimTest`.

Cost: a group that has only uncertain rows, all with the value 0, shows NULL with its bounds.
