# The unseen rows of an outer join ignored `cohash.max_missing_groups`

Found by a model, testing independently.

`products LEFT JOIN lines ... GROUP BY product_id` listed every unseen product as `possibly_missing`. `ApproximateRows` applied the limit
only to near misses and named candidates. It now applies to all three, in the order near misses, rows of an outer join, candidates.
The single row of an answer stays at a limit of 0, since it carries the label and the bounds.

Test: `CertainClaimTest`. Cost: such an answer lists at most 20 unseen products by default, and is flagged for the others.
