# A broadcast self-join was estimated 10 times too high

Found by a model, testing independently.

## How it showed

With 10% included, the mean estimate of a join in which each row matches only itself was 99,126 for a true 10,000. The bounds held.

## Cause

A pair was scaled once for each input, although a row and itself are missing together.

## Fix

`SelfJoins` adds a 16-bit hash of the distribution or parent key to both inputs, and a pair with equal hashes is not scaled for the broadcast. Comparing partitions instead would be wrong for
partly read ones, and would also unscale the unrelated pairs that share a partition.

## Test

`self_join_estimate_too_high.py`, and `self_joins.sql` in `CoverageSweepTest`. `IncompleteBroadcastTest` joins a table with its own grouped totals, which the first fix left out.

## Cost

Unless the answer must be exact, such a join reads the key on both sides and broadcasts 2 more bytes per row. Still scaled twice, within their bounds: pairs of lines from different orders of one customer, since a line does not hold
its customer (`self_join_across_orders_scaled_twice.py`, which is expected to fail). If the two rounds lack different partitions, the estimate of same-key pairs is too low by the share that only the broadcast lacks.
