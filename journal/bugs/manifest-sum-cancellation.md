# Sums stayed wrong after huge values were removed

Found by a model, testing independently.

## How it showed

After an `UPDATE` or `DELETE` removed placeholders such as 9223372036854775807, `sum(units)` at 50% was `29471 [29471, 29471]` for a
true 59,086, until the table was dropped.

## Cause

The manifest's sum is a double to which a removal adds a negated sum. The huge values had absorbed the small ones, and the bounds
allowed for an error relative to the remaining sum only.

## Fix

A column's minimum and maximum still contain every removed value, so they bound the error (`TableStatistics.getSumError`), also in data
of earlier releases. Every bound from a sum allows for it. Sums that may be off by more than 0.1% serve neither as the size by which a
total is scaled, nor as the recorded result.

Measuring the sums again on the replicas was rejected as the fix: they would be wrong until then.

## Test

`manifest_sum_cancellation.py` and `CertainClaimTest`.

## Cost

A column that once held huge values is scaled by row counts, and the manifest no longer proves its unfiltered sum.
