# DROP TABLE ... CASCADE dropped a child with the transaction's own rows

Found by a model, testing independently.

## How it showed

The transaction inserted into an empty child, dropped its parent, and committed.

## Cause

The check read only the manifest.

## Fix

It [also counts the rows of the batch](drop-parent-deletes-new-children.md).

## Test

The regression script `drop_parent_deletes_own_child_rows.py`, and `AtomicCommitTest`.
