# The console's export had no `_status` in the `explicit` mode

Found by a model, testing independently.

## How it showed

The page marked rows as uncertain or possibly missing. The file had the other six label columns, and no status.

## Cause

Without label columns, the export built them from `label`, which has nothing per row. Only `compact` had statuses, and only for the first 1,000 rows.

## Fix

A result of the HTTP API has `row_statuses` for all its rows, and the export always has `_status`. That adds up to 19 characters per row to such a response.

## Test

`regressions/wrong-answers/console_export_omits_row_status.py`; `ConsoleDisplayTest.exportsTheStatusOfRowsThatThePageDoesNotShow`.
