# An invalid view of 0.4.0 could not be replaced

- **Found by** a model that tested the fixes of the automatic grant, which caused it.
- **Symptom.** `CREATE OR REPLACE VIEW` over private tables failed with the error of the old text, which named a dropped relation.
- **Cause.** The old text is bound to decide whether its grant to `PUBLIC` was automatic.
- **Fix.** If that fails, the grant counts as automatic, and is revoked with the usual notice.
- **Test.** `invalid_earlier_view_blocks_replacement`.
