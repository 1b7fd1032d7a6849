# A write failed on a join that an exact query answers

Found by a model, testing independently.

## How it showed

`CREATE TABLE AS` and `UPDATE ... FROM` got `54000` when the broadcast input exceeded 48 MiB.

## Cause

A write fell back from the query's path to the nodes', but not in the other direction, so it never tried an exchange.

## Fix

If the inputs of the writer stage exceed a limit, the statement runs as an exact query, unless that has already failed.

## Test

`large_write_join_exceeds_broadcast.py`.

## Cost

The broadcast input is computed once in vain, and the rows pass through the coordinator.
