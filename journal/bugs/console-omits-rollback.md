# The console did not mention a rollback

Found by a model, testing independently.

## How it showed

`UPDATE ...; SELECT * FROM absent` showed "UPDATE 1" and the error, and nothing else. So did TRUNCATE, DROP TABLE and CREATE TABLE AS.

## Cause

A regular expression on the command tag matched only INSERT and DELETE.

## Fix

[The server states the outcome](console-calls-stored-row-discarded.md), also for `ROLLBACK TO` and `cohash.check_only`.

## Test

`ConsoleFaultTest.saysWhichStatementsWereRolledBack`, `HttpOutcomeTest.reportsTheOutcomeOfEachStatement`.
