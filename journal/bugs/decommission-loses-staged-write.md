# A decommission removed both holders of an open large write

Found by a model, testing independently.

## How it showed

Two healthy nodes were removed 124 s after their decommission, and the open transaction then failed with `40001`.

## Cause

The purge before a removal waits for the staged files, but gave up after two minutes, and the node was removed anyway.

## Fix

That timeout does not run while the node has deltas of an open batch. Copying the steps of idle transactions would need a thread that shares their state.

## Test

`decommission_loses_staged_write.py`.

## Cost

An open transaction with staged rows delays the removal of their nodes until it ends.
