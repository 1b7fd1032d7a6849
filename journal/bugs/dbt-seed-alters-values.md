# A dbt seed rounded values, and rewrote codes

- **Found by** a model that tested the fix of [dbt-seed-drops-offset](dbt-seed-drops-offset.md).
- **Symptoms.** 1.2345 became 1.23 in a declared `numeric(8,2)`, and nanoseconds were cut. Once dbt inferred numbers for an existing text column, `007` became `7`.
- **Cause.** The adapter sent the values that dbt had converted, and checked only inferred columns.
- **Fix.** A text column gets the file's text. A value that its column would round fails the seed.
- **Left as it is.** A new column of `00123` or `$5` is a number, as with every adapter; `column_types` declares it as text.
- **Tests.** `dbt_seed_rounds_to_column_type`, `dbt_seed_rewrites_values_of_text_column`.
