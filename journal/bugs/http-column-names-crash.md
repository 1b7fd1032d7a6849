# One HTTP request exhausted the heap with column names

Found by a model, testing independently.

## How it showed

A temporary view with a column name of 500,000 characters, and 2,000 queries of it, ended a coordinator with `OutOfMemoryError`.

## Cause

Only values counted toward the response's limit and the role's memory.

## Fix

Column names, notices and each result count toward the memory. Past 8 million characters of names and notices the request fails with `54000`.

## Test

`regressions/crashes/http_column_names_crash.py`.
