# A resend with an untyped parameter for a renamed table gets 23505

Found by a model, testing independently.

## How it showed

A parameterized `INSERT INTO staging`, and then `RENAME`, was resent under its id.

## Cause

The resend cannot infer the parameter's type without the table, and takes it as text. The request digest covers the decoded value,
which for a timestamp prints differently.

## What remains

It is not fixed. Nothing changes, and the hint says that the same batch is already stored. Hashing the bytes as they were sent
would fix clients that send text; one that encodes by the described type, such as asyncpg, needs the first catalog.

## Test

`resend_with_untyped_parameter.py` shows the failure.
