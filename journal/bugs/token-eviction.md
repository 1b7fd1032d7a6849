# One role's logins evicted the tokens of the others

Found by a model, testing independently.

## How it showed

After 10,500 logins of a script, an administrator's token was refused.

## Cause

All roles shared one cache of 10,000 tokens.

## Fix

Each role has its own, which evicts its least recently used token.

## Test

`regressions/crashes/token_eviction.py`.

## Cost and limits

About 3 MB for a role that has 10,000 tokens, by estimate.
