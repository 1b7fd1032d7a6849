# DELETE and PURGE in one message erased nothing

Found by a model, testing independently.

## How it showed

`DELETE ...; PURGE DELETED ROWS`, sent as one query, reported success, and the row stayed in the data files.
`purge_precedes_delete_in_one_query.py` shows the same, and `backup_omits_insert_of_same_query.py` a backup without the rows of
the `INSERT` before it.

## Cause

Maintenance statements refused only a transaction block, and ran before their implicit transaction committed.

## Fix

They fail with `25001` after any uncommitted write, in a message or a pipeline.

## Test

The regression script `purge_in_script_keeps_rows.py`, and `AtomicCommitTest`.
