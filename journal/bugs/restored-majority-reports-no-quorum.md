# Writes after a restore of the coordinators got 40001 instead of 55000

Found by a model, testing independently.

## How it showed

`INSERT` and `COPY` reported "no quorum", without the version that the recovery procedure needs.

## Cause

The loader mapped every unconfirmed read to `40001`.

## Fix

`MetadataService.checkLinearizable` reports a recorded rollback as `55000`, and anything else as `57P03`, as the documents say.

## Test

The regression script `restored_majority_reports_no_quorum.py`.
