# A constant under an outer join gave false proofs

Found by a model, testing independently.

## How it showed

With `LEFT JOIN (SELECT order_id, true AS returned ...)`, a sum over the unmatched rows was 85,955 with zero width for a true
849,210, and 129 of 328 groups were absent while `_groups_possibly_missing` was false.

## Cause

`PlanFacts` replaced every projected variable by its expression, also above an outer join that sets the variable to NULL.

## Fix

Above the nullable side of a join, a variable is inlined only if its expression is NULL whenever its operands are. Any other stays
a variable with the range of its expression, and may be NULL. Its sums and outliers are still bounded through the projection.

## Test

`outer_join_marker_column.py` and `CertainClaimTest` ([the account of that test](../certain-claims.md)).

## Cost

The groups of such a text column are not listed by name.
