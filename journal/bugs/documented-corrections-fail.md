# Examples of docs/loading.md failed on the documented schema

Found by a model, testing independently.

## How it showed

On the tables of docs/sql.md, the upsert failed with an invalid date, and the replacement of a bad load with `23503`.

## Cause

The examples assumed a column `status` and `ON DELETE CASCADE`, which that schema lacks. No test ran them.

## Fix

The examples use that schema, and delete referencing rows first. The product's behavior was right.

## Test

`regressions/operations/documented_corrections_fail.py`. `DocumentedExampleTest` runs the code blocks of docs/loading.md and docs/clients.md, and checks their effects.
CI installs polars, ADBC and ibis for it. It raises the deadline, and reduces the billion lines of `generate` to 20,000.
