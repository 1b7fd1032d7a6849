# An UPDATE failed with 40001 after 1,024 commits to other tables

Found by a model, testing independently.

## How it showed

No concurrent batch had touched its table. A large `UPDATE` of text keys failed likewise beside any insertion.

## Cause

The state machine keeps the key ranges of 1,024 batches, and took a missing one for a conflict. It also compares only ranges, and
those of many hashed keys cover nearly everything.

## Fix

The loader compares its exact keys with the batches since its read, and commits with the version that it has checked
(`ReadVersionCheck`). Beyond the 1,024, it uses the table's last written version.

## Test

The regression script `unrelated_commits_fail_update.py`, and `AtomicCommitTest`.

## Cost

One more pass over the keys, if the table was written since the read.
