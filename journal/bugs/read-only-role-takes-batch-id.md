# A read-only role took a batch id

Found by a model, testing independently.

## How it showed

It set an id and changed its own default setting. The loader's batch of that id then got `23505`.

## Cause

Recording the ids of transactions without rows introduced this.

## Fix

A commit under an id requires loader access.

## Test

The regression script `read_only_role_takes_batch_id.py`.
