# Many slow statements of one role starved a coordinator's other work

Found by a model, testing the fix of [slow subqueries](slow-subqueries-wedge-coordinator.md).

## How it showed

On 3 cores, one role ran 150 endless statements that compute on the coordinator, with a deadline of 10 minutes. Of another role's 10 queries of
0.1 s, 4 failed with `53000` and the others took 1.6 to 2.2 s. An `INSERT` took 3.4 to 5.9 s.

## Cause

The kernel shares the cores by thread, so each thread of a short query, of Raft or of a load got a 150th of them.

## Fix

A computation that is older than 3 s waits at its [checkpoints](constant-folding-hangs.md) for a slice of 25 ms. Slices start at the rate at which the cores
can run them (`CoreThrottle`). A semaphore was rejected, since a computation may block while it holds a permit.
With it, all 10 queries were exact in 0.2 to 0.9 s, and an `INSERT` took 0.4 s (one run).

## Test

`CoreThrottleTest`.

## Cost

Long computations share the cores by thread, not by role. One that is waiting notices a cancellation up to 40 ms later.
