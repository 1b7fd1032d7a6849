# A chart drew a line through months without a row

Found by a model, testing independently.

## How it showed

Monthly revenue of a rare segment, at 5%, was one solid line along zero. An exact top 10 of months was joined across the absent ones.

## Cause

The time axis had only the times of the returned rows, so any two of them were adjacent.

## Fix

Points are joined only if they are one period apart: the longest of year, quarter, month, week, day, hour and 15, 5 or 1 minutes that fits every time.
Fewer than four times get the month, day or second.

## Test

`ConsoleDisplayTest.leavesAGapAtEachPeriodWithoutARow`.

## Cost and limits

The period is inferred: four or more months that all start a quarter are drawn as quarters. Irregular times are points without a line.
