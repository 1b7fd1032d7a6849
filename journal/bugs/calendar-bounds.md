# Bounds ignored daylight saving time, and months in a variable

Found by a model, reading the code, and then reproduced.

## How it showed

The interval of `max(at) AT TIME ZONE 'America/New_York'` ended before the true value in the hour that repeats. `extract(year FROM ...)` of an uncertain interval
whose estimate had no months was `[0, 0]` for a true 3, and a date plus that interval had a bound 17 days too early.

## Cause

Functions of a time zone were taken for monotonic, and a day for 24 hours. Months were detected only in literals and in the estimate; see [month-interval-bounds.md](month-interval-bounds.md).

## Fix

The argument of a function with a zone is widened by the span of that zone's offsets. Any interval whose bounds reach 30 days may have months: a shift allows 2 days for each, and `extract` allows for its years.
For months that days of the opposite sign cancel, see [cancelled-months-escape-bounds.md](cancelled-months-escape-bounds.md).

## Test

`BoundEdgeCaseTest`.

## Cost

An uncertain local time is about an hour wider on each side, and a time plus an uncertain interval of 30 days or more by 7% of that interval.
