# Many `present` rows under a selective HAVING were false

Found by a model, testing independently.

## How it showed

Under `HAVING count(*) < 2`, 32% of the `present` rows were not in the true result at 97%, and 13% at 99%.

## Cause

An interval ignores an event of under 4%, and the filter selects exactly the groups in which it happened. The correction for selection was skipped when those narrow intervals decided every row.
Three more forms were found on the way. The limit of unseen distinct values could be 0.8, which decides `< n` although one more value is not rare (29% false). A filter on a `lag` (83%),
and a further condition on first rows (33%), ignored the lowered rate.

## Fix

Every filter on estimates lowers the error rate by its selected share. A count of unseen values that is not negligible is at least 1, and has the variance of at least one seen value; without that, a sweep still found 64% of a few `present` rows false at 90%. Windows compare the missing share with the lowered rate; for a
filter on a rank, the share is that of the other conditions among the rows of that rank.

## Test

`having_false_present.py`, and `rare_losses.sql` in `CoverageSweepTest`.

## Cost

More rows are `uncertain`. A selective filter that decides all its rows now takes a second pass on the coordinator, and has the wider intervals of any other selection.
