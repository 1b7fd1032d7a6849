# Savepoints and settings ended a coordinator

Found by a model, testing independently.

## How it showed

A read-only session repeated `SET search_path = '<15 MB>'; SAVEPOINT s`. The coordinator exited after 507 statements with a heap of 8 GiB.

## Cause

Each savepoint retained its name and the transaction's settings, whose length had no limit, outside the connection's account.

## Fix

A setting has at most 10,000 characters, and a savepoint is charged for its name and values until the transaction ends. Reading what else a
connection retains found more:

| Retained | Now |
|---|---|
| The statement of a portal, after that statement was closed | Charged to the portal |
| The boxed elements of an array parameter, up to 24 times its bytes | Charged before they are decoded |
| A statement's description, and a cursor's name | Charged |
| The bound plan of every statement that was described and not executed | One for each session, until it is idle |
| The text of the last statement, and the buffer of the longest message | Truncated, and dropped |
| An error that quotes a value of any length, for each failed row of a chunk | The middle of a message of over 8,192 characters is omitted |

## Test

The regression script `savepoint_memory_crash.py`, `SavepointMemoryTest`, `PortalMemoryTest`, and `SlowStatementTest` for the error.

## Cost

A bound statement is charged twice while its portal exists.
