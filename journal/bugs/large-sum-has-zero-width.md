# A huge sum had zero width at a wrong value

Found by a model, testing independently.

## How it showed

With one row of 2⁶³ − 1, `sum(units)` at 50% had equal bounds 102 below the true value.

## Cause

Bounds are doubles. Both ends rounded to one value, which counts as a proof. The same happened when a huge constant was added to an estimate.

## Fix

A total, a sum over unseen rows and an addition keep a width where an operand has one. Bounds beyond 2⁴⁸ units are widened by 16 units in the last place before they are shown.
Refusing to treat huge values as points was rejected, since it would make every row with a 64-bit identifier uncertain.

## Test

`large_sum_has_zero_width.py` and `BoundEdgeCaseTest`.

## Cost

A relative width of 10⁻¹⁴ for such values.
