# Two copies of one floating-point sum differed

Found by a model, in `RepeatedSubplanTest`.

## How it showed

`WHERE total = (SELECT max(total) FROM t)` returned no row in an exact answer.

## Cause

The copies of a subplan share one result only if their fragments are equal. A fragment also holds the moments that its readers need, and only the copy under `max` got [block totals](../block-jackknife.md).
The products of a formula's totals, and the range keys of a window, had depended on the readers of one copy in the same way.

## Fix

Blocks depend on the whole query. Products and range keys are chosen for the readers of all copies.

## Test

`RepeatedSubplanTest.hasTheSameRowsInEachOccurrence` has a query for each of the three.
