# An expression of several extremes covered 91%

Found by a model, testing independently.

## How it showed

The change of a price range, which reads two maxima and two minima, covered 91% with 3.5% missing. A sum of the maxima of four joined subqueries covered 89%.

## Cause

Each extreme spent up to 4% on the assumption that it is not missing, and the rates added up.

## Fix

`CombinedEstimates` finds the most such assumptions that one expression reads, through projections, joins and windows. They share the 4% (Bonferroni).

## Test

`several_extremes_coverage.py`, and `rare_losses.sql` in `CoverageSweepTest`.

## Cost

A query with `max(x) - min(x)` gets the manifest's bounds for its extremes from 2% missing instead of 4%.
