# The rows that hold their group's maximum are scaled like a sample (open)

- **Found by** a model, while fixing [totals of first rows](first-row-per-group-scaled.md).
- **Symptom.** At 50%, `count(*)` of the rows with `price = max(price) OVER (PARTITION BY product)` is `1013 [0, 1082]` for a true 500. The bounds hold.
- **Cause.** Each seen group has a seen maximum, and the second round scales those rows as if the missing partitions had as many again.
- **Tried.** The weights of a rank were extended to an extreme of a window. They never apply, since `WindowToJoin` turns the window into a join with a broadcast of the extremes.
  The weight there depends on how many rows tie at each maximum, which the first round does not count. Without that, a maximum that many rows share would be estimated as far too low.
- **Workaround.** `rank() OVER (PARTITION BY product ORDER BY price DESC) = 1` is estimated well.
- **Test.** `rows_at_group_maximum_scaled.py`, which is expected to fail.
