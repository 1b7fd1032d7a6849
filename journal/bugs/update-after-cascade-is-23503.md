# An UPDATE whose row a cascade had deleted got 23503

Found by a model, testing independently.

## How it showed

A concurrent deletion of a customer failed an update of its orders as bad data. `ALTER COLUMN TYPE` and `CREATE TABLE AS` of a child failed likewise. Large writes got `40001`.

## Cause

The router resolved parents before it checked for conflicts, and never attributed a violation to a concurrent batch.

## Fix

It checks for conflicts first. A foreign key violation of a statement that read tables is `40001` if a later batch wrote the missing or the referencing key, or if the step had passed
an earlier check. Any write to the other table was rejected as the condition, since a bad row beside a feed would then never get `23503`. For that reason an unstaged deletion
still gets `23503` if the referencing table has no primary key.

## Test

`update_after_cascade_is_23503.py`, the scenario `concurrent_removal_is_retryable`, and `TransactionPairTest`.

## Cost

None.
