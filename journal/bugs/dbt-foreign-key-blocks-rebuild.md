# A contract's foreign key kept dbt from rebuilding the referenced model

- **Found by** a model, testing independently.
- **Symptom.** From the second run on, the parent failed with "cannot drop the parent of table".
- **Cause.** Without a clause, the server colocates a table with the one that it references.
- **Fix.** A model with a contract always has a distribution clause: by default its primary key, or all columns, as the manual says.
- **Cost.** The two models no longer join locally, unless both have the same `distribution`. A child that is already colocated must be rebuilt once, by itself.
- **Test.** The script `dbt_foreign_key_blocks_rebuild.py`.
