# The HTTP API reported a stored schema change as a failure that stored nothing

- **Found by** a model, testing independently, and by another in the console.
- **Symptom.** With most nodes paused, `DROP TABLE` took effect and got `42P01`, and `ADD COLUMN` got `40001`. The response had no `writes`, so the console said "Not run".
- **Cause.** After `08007`, the request ran `SHOW cohash.batch_id` to learn whether a resend is safe. Binding it applied the transaction's schema changes to a catalog that already had them, and that error replaced the response.
- **Fix.** The commit reports its batch id when it begins. A failure of the abort or of closing the session is logged, and no longer replaces the response.
- **Tests.** The script `http_denies_stored_schema_change.py`, and `ScriptRunnerTest`.
- **Cost.** None.
