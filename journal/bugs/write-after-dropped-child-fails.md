# A write to a parent failed with XX000 just after its child was dropped

Found by a model, testing independently.

## How it showed

`DROP TABLE child; UPDATE parent` failed with "no table has id N".

## Cause

A replica that had not yet deleted the child measured its removed rows too, and the state machine looked the table up.

## Fix

The commit ignores the statistics of tables that do not exist. Waiting for the catalog version on the node, as first suggested,
would not cover a child that the same transaction drops.

## Test

The regression script `write_after_dropped_child_fails.py`, and `TransactionCommitTest`.
