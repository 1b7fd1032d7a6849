# The console called a stored row discarded

Found by a model, testing independently.

## How it showed

With two of three coordinators paused, an INSERT failed with `08007`. The page said that its rows were discarded; they were stored.

## Cause

The page inferred the outcome from the command tags and the presence of an error.

## Fix

The transaction reports its writes, savepoints, commits and ends to a `WriteListener`. The API returns each statement's
`write_status`, and the page only words it. `08007` makes the pending writes `unknown`.

## Test

`ScriptRunnerTest`, `ConsoleFaultTest.doesNotCallAnUnknownOutcomeARollback`. Both inject the `08007`, because a pause of real
coordinators gives `57P03` as well.
