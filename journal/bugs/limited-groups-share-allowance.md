# A limit by known values kept the allowance of all groups

- **Found by** a model, testing independently.
- **Symptom.** `ORDER BY product_id LIMIT 1` undercovered for a product that one customer dominates, if the query also had a rounded mean, a `HAVING` or an `OFFSET`.
- **Cause.** Any comparison of estimates below the limit made it count as a limit by estimates, which shares the risk among all groups. An offset could leave fewer rows than the count.
- **Fix.** Only the first sort key decides that. A limit by known values with an offset shares nothing.
- **Tests.** `limited_groups_share_allowance`, and `selected_group.sql` in the sweep.
