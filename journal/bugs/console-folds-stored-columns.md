# The console and the shell guessed the roles of columns

Found by a model, testing independently.

## How it showed

- Stored columns `x`, `x_low`, `x_high` were shown as an interval, and a key named like its aggregate unfolded real bounds.
- In `exact` mode a numeric key was charted: bars of length 2,025.
- In `explicit` mode the banner promised intervals that were not shown, and possibly missing rows were plain NULLs.

## Cause

The renderer inferred from names, positions and values what only the plan knows.

## Fix

The label's notice carries an `AnswerLayout`: the kind of each of the query's columns, and in `explicit` mode the status of each row.
It is in the protocol's column-name field, since pgjdbc exposes no unknown field, and psql prints a detail.

## Test

`ConsoleDisplayTest`, `CompactTableTest`, `SqlShellTest.keepsColumnsThatAreOnlyNamedLikeBounds`.

## Cost and limits

A byte for each column, and for each row of an approximate answer in `explicit` mode. An exact result without an aggregate has no chart in any mode.
