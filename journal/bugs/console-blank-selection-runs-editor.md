# With only white space selected, the console ran the whole editor

Found by a model, testing independently.

## How it showed

An empty line was selected between a `SELECT` and a `TRUNCATE`. Ctrl+Enter emptied the table.

## Cause

`getTextToRun` took a selection that was empty after trimming for no selection.

## Fix

Any selection is what runs, so a blank one runs nothing.

## Test

`regressions/data-loss/console_blank_selection_runs_editor.py`.
