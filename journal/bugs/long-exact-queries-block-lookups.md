# Twelve long exact queries blocked every exact lookup and every UPDATE

Found by a model, in a stress test of 0.4.0.

## How it showed

Beside twelve long exact queries, another role's lookup got `53000`, and an `UPDATE` of one row waited until one of them ended.

## Cause

An exact query needed one of 12 slots whatever its size, and a running one kept its slot for the timeout of the waiting one, which for a write is an hour.
On the nodes, a lookup that was preempted inside its only step counted as having no steps, and so lost its precedence to the first samples of the long queries.
That showed only after the first fix, in one run on a busy machine.

## Fix

`ScanEstimator` gives an exact query a size class, from the rows that it scans after pruning. It waits for no wave of a larger class. The scanned rows do not show
a slow join, so a query of up to 4 million rows, or one whose role has none running, waits only for waves younger than a quarter of its timeout, and at most 3 s.
Further large scans of one role still wait for each other, which is what the window is for. An exact job on a node has at least one step. The same rule for all jobs made `OverloadTest` refuse queries.

## Test

`long_exact_queries_block_lookups.py`, `CoreSchedulerTest` and `WaveSchedulerTest`.

## Cost

More exact queries can run at once: 12 for each size class, and one for each role. Their memory is bounded only by the pools. Each exact query sums its tables' row counts over the manifest.
