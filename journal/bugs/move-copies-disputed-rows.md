# A move copied rows from a disputed replica

Found by a model, testing independently.

## How it showed

Upserts gave orders another customer, and some of their lines arrived in the healthy partition with damaged values.

## Cause

Key lookups read disputed replicas, so that loads continue. A move, and the split of a key, store the rows that such a lookup returns.

## Fix

Those lookups mark their output as copied, and a disputed replica does not answer them. A split is then skipped. [The repair after a `DISCARD`](key-repair-reads-disputed-replicas.md) had the same mistake.

## Test

`move_copies_disputed_rows.py`.

## Cost

A move of rows with descendants out of a disputed partition fails with `55000`. The first attempt reported an outage, and so took a minute for each statement.
