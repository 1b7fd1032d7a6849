# An identical resend failed, with a hint to use a new id

Found by a model, testing independently.

## How it showed

A batch with `DROP TABLE`, `CREATE TABLE` and `INSERT` was resent under its id, and got `23505`. Four other kinds of batch failed
likewise.

## Cause

A resend ran against the rows and tables that its first attempt had changed, and was compared only at `COMMIT`, by a digest that
depends on the catalog. Here the new table had another id.

## Fix

- Each batch id stores a second digest, of the request: the text and parameters of the writes, the bytes of `COPY`, the time zone
  and date style, and the temporary tables that they name. It needs no catalog. Either digest may match; the row digest still
  covers another order of rows.
- Once the id is found to be committed, a write that fails is skipped (`ResendGuard`), and the transaction can only be compared,
  never stored. Statements still run where they can, since clients check row counts.
- The id also stores the transaction's time, which a resend's writes use as `now()`.
- The row digest identifies a new table by its name.

An id from an earlier release has only the row digest. The resend then tries the values that the first attempt may have hashed
(`DigestTree`, `FirstAttempt`): up to 16 earlier ids for a table, an upsert by its rows or its text, and the time that is stored
in one of its rows.

## What remains

An earlier release stored too little for three cases, which are still `23505`, with a hint not to load the batch again: rows for a
table that the batch then dropped or renamed away, a query whose recursion or temporary table the batch changed, and `now()` in a
table without a primary key that has a later time since. It stored no id for a transaction without rows.

## Test

The regression script `resend_table_replacement.py`, and `ResendTest`.

## Cost

Each id takes 31 more characters. A resend of the same rows into a table that was dropped and created again gets the NOTICE, where
it got `23505`. A changed statement that fails in a resend is reported as `23505` at `COMMIT`. Same rows with other schema changes
get the NOTICE, since a tool may create a table only in its first attempt.
