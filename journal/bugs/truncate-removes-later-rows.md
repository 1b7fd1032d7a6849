# TRUNCATE deleted rows that were acknowledged after it

Found by a model, testing independently.

## How it showed

`INSERT INTO sales SELECT * FROM staging; TRUNCATE staging`, a producer's row, and `COMMIT` left that row in neither table.

## Cause

The truncation applied to the rows at the commit. `DROP TABLE` had the same fault.

## Fix

[One log entry](failed-commit-deletes-rows.md), which fails with `40001` if the table was written after the statement.

## Test

The regression script `truncate_removes_later_rows.py`, and `AtomicCommitTest`.
