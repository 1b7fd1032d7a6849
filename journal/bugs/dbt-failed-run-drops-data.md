# A dbt run that failed still dropped a column, or a seed and its views

- **Found by** a model, testing independently.
- **Symptom.** After a misspelled alias and its correction, a `sync_all_columns` model had lost the column's values. A full refresh of a seed with a bad value left no table.
- **Cause.** dbt sends `BEGIN` only with a model's first hook or main statement. Its PostgreSQL adapter relies on the driver to begin earlier, and this adapter uses autocommit.
- **Fix.** An incremental model begins its transaction before its staging relation, and a seed before its table is reset.
  Beginning at every first statement was rejected: dbt never commits the drop of a backup, or the `run_query` of an operation.
- **Cost.** The transaction of `delete+insert` now includes the query that fills its staging table.
- **Tests.** The scripts `dbt_failed_run_drops_data.py` and `dbt_changes_columns_atomically.py`.
