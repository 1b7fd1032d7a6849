# An omitted column and an explicit NULL had the same digest

Found by a model, testing independently.

## How it showed

The row (1, default 5), and then (1, NULL) under the same id, gave the NOTICE instead of `23505`.

## Cause

Rows are hashed before their defaults are filled, since a default may be the time, and nothing marked the omitted columns.

## Fix

The seed of the hash includes the indexes of the columns that take a default. An id from an earlier release is compared as that
release did.

## Test

The regression script `digest_ignores_defaults.py`.
