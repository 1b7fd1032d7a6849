# A conditional upsert under a pinned version stored nothing

Found by a model, testing independently.

## How it showed

`ON CONFLICT DO UPDATE ... WHERE` evaluated its condition on the pinned rows, and skipped keys that had been changed or deleted since.

## Cause

`UPDATE`, `DELETE` and `MERGE` refuse a target that was written after the pinned version. `INSERT` had no such check.

## Fix

An upsert that reads its target has the same check, and fails with `22023`.

## Test

`pinned_upsert_skips_rows.py`.

## Cost

None.
