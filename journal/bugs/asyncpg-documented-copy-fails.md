# The documented asyncpg example failed

Found by a model, testing independently.

## How it showed

The example of `copy_records_to_table` in docs/clients.md raised an `IndexError`.

## Cause

asyncpg describes `SELECT columns FROM table LIMIT 1`, with or without `columns`, and expects a value for each result column, the label's included.
Its test had set the `exact` mode.

## Fix

The example sets the `exact` mode for its transaction. The server cannot omit the label from that statement, which is also a valid query whose answer may be approximate.

## Test

`regressions/operations/asyncpg_documented_copy_fails.py` runs the example from the manual; `test_asyncpg.py` checks that later answers keep their label.
