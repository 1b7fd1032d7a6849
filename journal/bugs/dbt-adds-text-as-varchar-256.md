# dbt took `text` for `varchar(256)`

- **Found by** a model, testing independently.
- **Symptom.** A new `text` column of a model or snapshot refused longer values, and a cast to its reported type cut them.
- **Cause.** The adapter had no `Column` class, and dbt's default gives every string type a length.
- **Fix.** `CohashColumn` reports the declared type. A column widens to a type without a length too, which repairs the `varchar(256)` columns at their next run.
  A type changes by `ALTER COLUMN TYPE`. dbt's default added and dropped a column, which failed for a distribution column.
- **Cost.** That run copies the table once.
- **Tests.** The scripts `dbt_adds_text_as_varchar_256.py` and `dbt_changes_columns_atomically.py`.
