# A pinned version read a replaced table as empty

Found by a model, testing independently.

## How it showed

The same query gave 100 and then 0, both exact at one load version.

## Cause

The catalog has no versions, so the name meant the new table, which had no rows at that version.

## Fix

Each coordinator remembers the last version at which a name had an earlier table, and refuses that name at such a version with
`22023`.

## Test

The regression script `pinned_version_reads_replaced_table.py`, and `AtomicCommitTest`.
