# An outer join to an empty replicated table was bounded by 0 rows

Found by a model, testing independently.

A sum that read `products LEFT JOIN overrides`, both replicated and the second empty, was the unscaled seen sum with zero width.
`RowCountBounds` took the product of the row counts for every join type. It now counts the unmatched rows of each preserved side.

Tests: `empty_replicated_outer_join.py` and `CertainClaimTest`. The fix has no cost.
