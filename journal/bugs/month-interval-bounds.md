# Intervals of months gave false proofs

Found by a model, testing independently.

## How it showed

`sum(extract(year FROM months * interval '1 month'))` was `1521 [1521, 1521]` for a true 3,003, and the maximum of a date plus such
an interval was some days early, with zero width.

## Cause

A bound of an interval is a number of seconds, with 30 days per month. That orders intervals, but tells neither their years nor how
far they move a date. Two related mistakes were found on the way: one encoding counted a year as 360 days and the other as 365.25,
and adding a month to a timestamp was taken for monotonic, although January 30, 23:00 ends later than January 31, 01:00.

## Fix

An uncertain interval that gets months from a literal has open bounds, as `age` already had. Where the estimate of an operand has
months, `extract` and the shift of a time are open too. Both encodings count 360 days, and a timestamp plus months has a margin of a day.

Treating every interval variable as one with months was rejected: it would open `extract(epoch FROM avg(shipped - ordered))`.

## Test

`month_interval_bounds.py` and `CertainClaimTest`.

## Cost

Aggregates of such expressions have an open bound on at least one side. A date plus a constant interval is bounded as before.
