# Unmatched rows were too few beside a sparse broadcast

- **Found by** a model, as a lead, and then by the sweep.
- **Symptom.** With half of the buckets of 8 partitions, a sum over a `LEFT JOIN` to 60 audited stores of 200 averaged 0.59 times the truth.
- **Cause.** If no partition is complete, unmatched rows are estimated from the buckets that returned a broadcast row. In a sparse broadcast, those are mostly the buckets of the matched keys.
- **Fix.** Those buckets are used only if they are 95% of the counted ones. Otherwise the total is bounded.
- **Test.** `sparse_broadcast.sql` in the sweep.
