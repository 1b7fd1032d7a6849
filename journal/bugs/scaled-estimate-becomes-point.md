# A function of a conditional sum over a rank was a wrong point

Found by a model, testing independently.

## How it showed

`sum(CASE WHEN position <= 3 THEN amount ELSE 0 END) / 100.0` was `169.44 [169.44, 169.440000017]` for a true 152.94, and covered 16 times in 60 at 90%.

## Cause

The manifest showed that no unseen row is among the first three, so both bounds were the seen sum. The estimate was still scaled, and a function takes equal bounds to mean that the estimate is right.

## Fix

A scaled or weighted sum over uncertain rows is limited to its bounds.

## Test

`scaled_estimate_becomes_point.py`, and the last query of `first_rows.sql` in `CoverageSweepTest`.

## Cost

One more expression per such sum.
