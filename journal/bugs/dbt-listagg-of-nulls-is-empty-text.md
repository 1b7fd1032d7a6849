# `dbt.listagg` of NULLs was an empty text

- **Found by** a model that tested this round's changes of the adapter, which caused it.
- **Cause.** `array_remove`, which replaced a `FILTER` so that `distinct` works, leaves an empty array.
- **Fix.** A group without values gives NULL.
- **Test.** `dbt_listagg_of_nulls_is_empty_text`.
