# A key range in an ON clause named the partitions of all rows

Found by a model, testing independently.

`LEFT JOIN orders o ON ... AND o.customer_id BETWEEN 100 AND 119 WHERE coalesce(o.customer_id, 0) = 0` gave `9712 [9712, 9712]` for
a true 9,989. A filter's range holds only where the variable is not NULL, but `NamedPartitions` applied it as soon as any required
conjunct mentioned the variable. The conjunct must now reject NULL.

Tests: `outer_join_key_range.py` and `CertainClaimTest`. The fix has no cost.
