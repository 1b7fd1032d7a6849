# dbt added a `bpchar` column as `char(1)`

- **Found by** a model, testing independently.
- **Symptom.** An incremental model that gained `coalesce(currency, 'n/a')` of a `char(3)` failed with "value too long".
- **Cause.** The catalog calls that type `character`, which as a type name has length 1.
- **Fix.** The adapter declares it as `text`. `bpchar` was tried first, but no table can have such a column.
- **Test.** `dbt_declares_bpchar_as_char_1`.
