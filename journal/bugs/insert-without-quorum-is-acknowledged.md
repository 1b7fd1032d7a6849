# A coordinator without a quorum acknowledged an INSERT that stored nothing

Found by a model, testing independently.

## How it showed

`ON CONFLICT DO NOTHING` skipped a key that only the coordinator's stale version had.

## Cause

A write statement accepted an unconfirmed state, and a batch with only skipped keys counted as empty, so no commit checked them.

## Fix

Every write of rows, schema or roles fails with `57P03` on an unconfirmed state. Skipped keys make a batch nonempty.

## Test

The regression script `insert_without_quorum_is_acknowledged.py`, and `AtomicCommitTest`.

## Cost

A write fails after 10 s without a quorum; its commit used to wait another 20 s. An `INSERT` that skips all its rows takes a load
version.
