# A lone count was 0 for an unseen group once a key was split

Found by a model, testing independently.

`SELECT count(*) FROM customers WHERE segment = 'wholesale'` was `0 [0, 166]`, `present`, and the unfiltered count was no longer proven.

The plan adds the count of the partitions to that of the split keys, whose certain 0 passed for a seen row. A sum of such totals is now
unseen if one of them is and the others are 0 or NULL. That also covers a `UNION ALL` with an empty replicated table.
`RecordedTotals` sees through the filter that rejects split keys, and subtracts their copies from the manifest's totals.

Tests: `split_key_count_zero.py` and `CertainClaimTest`.

Cost: the value is also NULL if only split keys were seen and they add up to 0.
