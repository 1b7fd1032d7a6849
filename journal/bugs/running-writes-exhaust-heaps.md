# One analyst's running writes ended the nodes

Found by a model, in a stress test of 0.4.0.

## How it showed

80 slow `CREATE TABLE AS` statements of one role, each with a broadcast of 10 MB, ended nodes with heaps of 512 MiB.

## Cause

The coordinator and every node kept the encoded fragment of a write for the whole statement, without a charge and without a limit on their number.
The accounts of writers had no role, and a waiting job did not notice a revocation.

## Fix

The coordinator charges the inputs to the session, within the role's third of the pool. If that is full, the write drops its inputs, waits for up to 90 s, and computes them again.
`RunWriteJob` carries the role. A job's fragment, workers and returned pages are charged to one account of that role, whose revocation fails the job.

## Test

`running_writes_exhaust_heaps.py`, `LiveHeapTest` and `WriteSimulationTest`.

## Cost

A role's writes whose broadcasts exceed a third of the coordinator's pool wait, and get `53000` after 90 s. If they fill a node's pool, the largest gets `54000`.
`RunWriteJob` has a new ignorable component.
