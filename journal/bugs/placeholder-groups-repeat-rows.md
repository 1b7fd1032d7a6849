# An outer join to a grouped broadcast join repeated its left rows

- **Found by** a model, testing independently.
- **Symptom.** At 90%, a sum over `refunds LEFT JOIN (... lines JOIN refunds ON id and order_id ... GROUP BY id)` was `1579904 [1579904, 1583777]` for a true 220,500.
- **Cause.** A refund's id determines the order of its matching lines, so each partition groups by itself. A placeholder for a missing match does not have that dependency, so an id came from many partitions.
  `JoinBounder` took the groups as unique, and each pair as a certain row.
- **Fix.** Bounds assume no unique key above an inner or semi join with a gathered broadcast that has an equality beyond a unique key.
- **Wrong guess.** Only the join's keys were examined at first, but the planner moves the further equality into its condition.
- **Test.** `DerivedCertaintyTest`, `placeholder_groups_repeat_present_rows.py`.
