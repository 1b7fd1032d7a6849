# A floating-point sum in a recursion made every other sum gather its rows

- **Found by** a model, testing independently.
- **Symptom.** A recursion summed 10 replicated rows. The enclosing query's sum of 8 million rows then took 3.4 to 6 s instead of 0.2 s.
- **Cause.** Since [window-total-ties](window-total-ties.md), one such sum in a recursion made all sums of the statement exact, and an exact sum has no partial results.
- **Fix.** `SharedDependences` records the tables below each sum of a recursion. A query with no sum over the same tables has no copy of one, and is planned as usual.
- **Tests.** `RepeatedSubplanTest`, and the script `recursion_gathers_floating_point_sums.py`.
- **Remains.** The recursion's own sums, and all sums of a query that has one over the same tables, still gather their rows. A mergeable exact sum would remove that cost.
