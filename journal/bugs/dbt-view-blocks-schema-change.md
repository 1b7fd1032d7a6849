# A view kept `on_schema_change` from changing its table

- **Found by** a model, testing independently.
- **Symptom.** Dropping or widening a column failed with `2BP01` at every run.
- **Cause.** The server refuses both while any view reads the table.
- **Fix.** In the model's transaction, the adapter drops the views, alters the table, and creates them again with their grants and comments. One that needs a dropped column stays dropped, with a warning.
  Only dropping them was rejected, because a run need not select them. A view of another role fails the model, since creating it would change its owner.
- **Tests.** The scripts `dbt_view_blocks_schema_change.py` and `dbt_changes_columns_atomically.py`.
- **The first fix** also created hand-written views again, from a text that lacks their column list, search path and time zone. A testing model showed changed answers in
  `dbt_changes_meaning_of_dependent_view.py`. Only the project's own models are now created again, and any other view fails the model, as it did before.
