# Two racing INSERTs of one key both committed

Found by a model, testing independently.

## How it showed

A transaction inserted a key and then upserted it. It overwrote the row that another session inserted meanwhile.

## Cause

The upsert superseded the insertion, whose key was then checked at that statement only.

## Fix

The version of that check becomes the table's read version, so a later write of the key is `40001`.

## Test

The regression script `racing_inserts_both_commit.py`.
