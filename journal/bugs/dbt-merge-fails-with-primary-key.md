# An incremental dbt model with a primary key failed from its second run

- **Found by** a model, testing independently.
- **Cause.** dbt's `MERGE` assigns every column, and the server refuses that for the primary key (`0A000`).
- **Fix.** The adapter omits the key's columns, and the whole `UPDATE` clause if no other remains.
- **Cost.** If the `unique_key` lacks a column of the primary key, a matched row might have a new key, which would now be ignored. So a query checks that first, which runs the model's query once more.
- **Tests.** The scripts `dbt_merge_fails_with_primary_key.py` and `dbt_changes_columns_atomically.py`.
