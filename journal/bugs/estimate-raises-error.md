# Estimates raised errors that the exact query does not

Found by a model, testing independently.

## How it showed

With partitions missing, a scalar lookup failed with `21000`, a cast of a ratio with `22003`, and `width_bucket` with `2201G`.

## Cause

Functions were evaluated on estimates, and only divisions, roots and logarithms were guarded. The row count of a scalar subquery was scaled.

## Fix

A list of guarded functions would always be incomplete. The engine already keeps errors per row, so the internal function `HAS_ERROR`
exposes them, and a failing estimate becomes NULL with its bounds. An error is still raised where the row, the `CASE` branch and all
arguments are certain. A scalar subquery fails only if the lower bound of its row count exceeds 1.

## Test

`estimate_raises_error.py` and `CertainClaimTest`.

## Cost

A query that fails exactly may succeed approximately. Each function of an estimate needs one more pass over its rows.
