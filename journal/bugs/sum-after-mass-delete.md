# A proven sum was wrong after a large DELETE

Found by a model, testing independently.

## How it showed

After all but 50 of 2 million rows were deleted, `sum(price)` was `[999999.36, 999999.36]` for a true 999999.50.

## Cause

The allowance for the rounding of a manifest sum grew with the partition's current row count, but the error was made when it had 400,000 rows.

## Fix

`TableStatistics` counts the rows that were ever removed, and the allowance includes them. The count follows from merging row counts of opposite signs. Nodes [store it too](discard-forgets-removed-rows.md).

Earlier releases did not record their deletions, so [their sums are verified by a scan](sum-after-old-mass-delete.md).

## Test

`sum_after_mass_delete.py` and `RemovedRowCountTest`.

## Cost

One more number per table and partition in the snapshot, where rows were removed. The unfiltered sum of a table with much churn is no longer exact to the last digit.
