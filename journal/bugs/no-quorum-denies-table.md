# A coordinator without a quorum denied an acknowledged table

- **Found by** a model, testing independently.
- **Symptom.** A cut-off coordinator, or one that was catching up, answered `42P01` for a table that the others had created or replaced. No client retries that elsewhere.
- **Cause.** Statements are bound against the last known catalog, and a write checked for a quorum only afterwards.
- **Fix.** Without a quorum, an unknown table or column is `57P03`, with the binder's message. A typing error gets that code too, since the coordinator cannot tell.
- **Test.** `no_quorum_denies_table.py`.
