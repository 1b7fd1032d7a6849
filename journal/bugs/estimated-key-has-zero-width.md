# UNION and DISTINCT gave estimates an interval of zero width

- **Found by** a model, testing independently.
- **Symptom.** At 50%, 80 of 80 intervals of `SELECT 'web', sum(amount) ... UNION SELECT 'store', sum(amount) ...` had `low = high = estimate`, and missed. So did `SELECT DISTINCT`, `EXCEPT` and `GROUP BY` on an estimate.
- **Cause.** `AggregateBounder` grouped by the estimate of an uncertain key, and output it as a certain value. The generated queries of `CertainClaimTest` did not show it.
- **Fix.** A key that depends on an aggregate or window has the bounds of its group's rows, unless one of them has certain keys. A later aggregate allows for the groups that equal estimates have merged.
  An unseen count stays NULL through a removal of duplicates.
- **Wrong guesses.** The first version did not look into broadcasts for the aggregate, and left `ReplicateBounder` joining on a key that was no longer a column. Bounds of the key alone left a count of distinct window totals covering 3%.
- **Regression.** A broadcast join on such a key then compared every row with every group: 2.2 s instead of 0.2 s. It now hashes the estimate, and any other value is an unseen group, which widens its bounds.
- **Test.** `DerivedCertaintyTest`, `union_of_totals_has_zero_width.py`.
- **Cost.** Up to five more aggregates per such key. A later join on the coordinator compares its bounds instead of hashing. If the nodes form such groups, a later count or sum over them has an open bound.
