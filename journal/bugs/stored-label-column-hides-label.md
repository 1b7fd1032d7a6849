# A stored label made an approximate answer say `exact`

Found by a model, testing independently.

## How it showed

pandas' `read_sql` and `to_sql` stored a result with its label columns. With nodes down, `SELECT *` of that table returned 485 of 1,000 rows with `_answer = exact`.

## Cause

`AnswerShape` resolved every name collision by renaming the appended column, so the real label became `_answer_10` and so on.

## Fix

If the query has a column `_answer`, its own columns with the names of the label get their position appended, and the label keeps its names.
Renaming them always was rejected: a table with a `_status` of its own would silently read as `present`. A refusal would make the plain round trip through pandas fail.
The console's export resolves names in the same way.

The cost: in `best_effort` mode, a program that reads a stored `_answer` by name needs an alias.

## Test

`regressions/wrong-answers/stored_label_column_hides_label.py`, `AnswerShapeTest`, `ConsoleDisplayTest.exportsDistinctColumnNames`.
