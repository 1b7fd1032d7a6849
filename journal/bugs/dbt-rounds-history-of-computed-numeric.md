# dbt rounded the stored rows of a computed numeric

- **Found by** a model, testing independently.
- **Symptom.** Under `sync_all_columns`, changing `round(rate, 4)` to `round(rate, 2)` rewrote the earlier rows. Under `on_schema_change='fail'`, an unchanged model failed.
- **Cause.** A temporary view listed its columns through a `Table`, which gives a computed scale the precision 1000. dbt took `numeric(1000,2)` in its staging view for a new type.
  The first guess was `information_schema`, but permanent views were right there, and `pg_attribute` was wrong too.
- **Fix.** A temporary view lists its own columns. A model's column that became `numeric(1000,s)` turns into a plain `numeric` at its next run with `sync_all_columns`. Rounded digits need a full refresh.
- **Tests.** The scripts `dbt_rounds_history_of_computed_numeric.py`, `dbt_detects_type_change_of_computed_numeric.py`, `table_like_temporary_view_rounds_values.py`, and the scenario `temporary_view_declares_no_scale`.
